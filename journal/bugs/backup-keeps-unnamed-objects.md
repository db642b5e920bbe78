# A backup kept deleted files for good

**Found by** a model tester of the backup.

**Symptom.** 60 of 60 MiB of deleted files stayed after a run that two others had overtaken, and after the repair of a record.

**Cause.** The cleanup listed only the last generation, and found older objects only through records.

**Fix.** It also lists each generation that has progress objects. It lists all generations after a damaged record, every 30 days, and once in a backup of release 0.4.0.

**Test.** `TestObjectsOfAnOvertakenRunAreDeleted`, `TestSegmentsOfADamagedRecordAreDeleted`.

**Cost.** That listing, and a read of a volume's record for each generation that has objects of it; not measured.
