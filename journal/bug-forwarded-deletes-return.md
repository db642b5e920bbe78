# Deletes during a migration got 202, and the import brought the files back

**Found by** a model tester of the import, against SeaweedFS 4.18. The cookie 0 was found while this was fixed.

**Symptom.** Expired files, files with the checksums of releases before 3.09, and half of 250 files in erasure-coded volumes were readable after the switch.
A wrong cookie in such a volume got 202, and the cookie 0 deleted the file. Beside one paused old server, all deletes got 503.

**Cause.** A delete was recorded only if SeaweedFS answered 500. But it answers 404 for any needle that it cannot read, and `ec.decode` loses deletes that it accepted.

**Fix.** Every forwarded delete is recorded, also one without an answer, unless its cookie is wrong. The text of a 500 tells a wrong cookie. The cookie 0 is sent only if a read confirms it.
So that the limit of 4,096 records refuses nothing, cluster version 3 moves a full list to an archive, which is a part without files.

**Rejected.** A longer list: each change sends it to three servers and their catalogs. Lists in files: a volume server would need the importer's lease.
An archive reuses the snapshots, catalogs and recovery of volumes, and keeps every message under 100 KB.

**Tests.** `TestMisleadingAnswersOfTheOldCluster`, `TestBulkDeleteSurvivesRecoveryAndSwitch`, `TestRecordedDeletesAreArchivedFromClusterVersion3`, `TestRecordedDeleteNeedsTwoCatalogs`, `TestDeleteAtHangingServersIsUnanswered`.

**Cost.** An ordered command, a shared sync of two catalogs so that a rebuild keeps it, and 12 bytes of metadata for each forwarded delete, and an empty part for a volume that has one before its import. At cluster version 2, the limit now counts all deletes.
Records are never released. 24,000 deletes took 8 and 17 s in two runs on four busy cores.
