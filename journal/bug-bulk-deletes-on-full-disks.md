# Forwarded deletes can use up nearly full disks, and then get 503

**Found by** a model tester of the import. The bug is open. 0.2.0 does not have it, since it records few deletes.

**Symptom.** Another program had left 8 MiB free on every disk. After 3,045 deletes in one forwarded volume, the disks were full, and the others got 503.

**Cause.** Each sync of a catalog appends the part's whole list of up to 4,096 recorded deletes, and the file is rewritten only after 256 obsolete entries, whatever their size.

**Why it is open.** A fix has to count bytes for the rewrite, or append only the new records. None was tried.

**Test.** `TestFileSizeIsProportionalToTheRecordedDeletes` in `internal/catalog`, an expected failure.
