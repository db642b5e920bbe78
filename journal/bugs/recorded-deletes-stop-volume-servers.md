# A bulk delete during a migration stopped volume servers

**Found by** a model tester of the import.

**Symptom.** After 4,000 deletes in each of six read-only old volumes, 3 of 3 volume servers stayed unready until a restart, and reads of native files got 413.

**Cause.** Each recorded delete makes an epoch of the part, with the whole list, and `Sync` returned every epoch since the cursor: 97 MB for 4,000. A reply above 64 MiB is refused, so the cursor never advanced.

**Fix.** A reply has only the last epoch of a part. If its volumes still exceed 4 MiB, as 1,500 parts on one of 600 servers can, it is a reset, and the listing that follows ends each page at 4 MiB too.
The replies to a recorded delete and to the lookup of a forwarded read no longer have the list.

**Elsewhere,** by calculation for 600 servers and 300,000 volumes: a listing by id has 256 volumes of at most 96 KB; the pages of a recovery end by size; `ListImports` has 4,096 rows without lists;
`DeletePartFiles` has 16,384 files; an importer reads one archive in a call; `ChangeImport` has one key.

**Test.** `TestRecordedDeletesKeepRepliesSmall`.

**Cost.** None known.
