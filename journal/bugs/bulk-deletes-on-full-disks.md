# Forwarded deletes used up nearly full disks, and then got 503

**Found by** a model tester of the import. 0.2.0 does not have the bug, since it records few deletes.

**Symptom.** Another program had left 8 MiB free on every disk. After 3,045 deletes in one forwarded volume, the disks were full, and the others got 503.

**Cause.** Each sync of a catalog appends the part's whole list of up to 4,096 recorded deletes, and the file was rewritten only after 256 obsolete entries, whatever their size.

**Fix.** Every 128 records count as one more entry, both in the file and in what is live. So the file takes at most about 400 KB more than twice its live content.

**Rejected.** Appending only the new records needs a format that cluster version 2 lacks, and one damaged frame would take all later records of the list.

**Test.** `TestFileSizeIsProportionalToTheRecordedDeletes` in `internal/catalog`.

**Cost.** With a long list, a small catalog is rewritten at about every ninth sync. Unmeasured.
