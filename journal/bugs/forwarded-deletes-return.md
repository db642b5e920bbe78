# Deletes during a migration got 202, and the import brought the files back

**Found by** a model tester of the import, against SeaweedFS 4.18. The cookie 0 was found while this was fixed.

**Symptom.** Expired files, files with the checksums of releases before 3.09, and half of 250 files in erasure-coded volumes were readable after the switch.
A wrong cookie in such a volume got 202, and the cookie 0 deleted the file. Beside one paused old server, all deletes got 503.

**Cause.** A delete was recorded only if SeaweedFS answered 500. But it answers 404 for any needle that it cannot read, and `ec.decode` loses deletes that it accepted.

**Fix.** Every forwarded delete is recorded, also one without an answer, unless its cookie is wrong. The text of a 500 tells a wrong cookie. The cookie 0 is sent only if a read confirms it.
So that the limit of 4,096 records refuses nothing, cluster version 3 moves a full list to an archive, which is a part without files.

**Rejected.** A longer list: each change sends it to three servers and their catalogs. Lists in files: a volume server would need the importer's lease.
An archive reuses the snapshots, catalogs and recovery of volumes, and keeps every message under 100 KB.

**Regressions of this fix,** found by a second model tester:

| Symptom | Cause | Fix |
|---|---|---|
| During an upgrade, 24,000 deletes stopped 3 of 3 volume servers, and a writable volume took only 4,096 | Version 2 has no archives, and a metadata node of 0.2.0 sends the whole list for each record | At first, version 2 recorded only what 0.2.0 does. That [left the bug there](unrecorded-deletes-before-finalize.md) |
| Deletes got 503 on full disks, and with 1 of 3 servers dead | The empty part could not be placed | It needs no space, and its third replica may be on a dead server |
| `import` and `ls` of 0.2.0 took archived deletes for live files | They read no archives | Their lookups get the archives in the state |

**Tests.** `TestForwardedDeleteSucceedsOnlyWithARecord`, `TestCompleteVolumeRecordsDeletesUnlessAMetadataNodeIsOlder`, `TestEmptyPartIsPlacedOnFullDisks`, `TestEmptyPartIsPlacedWithADeadServer`,
`TestMisleadingAnswersOfTheOldCluster`, `TestBulkDeleteSurvivesRecoveryAndSwitch`, `TestRecordedDeletesAreArchivedFromClusterVersion3`, `TestRecordedDeleteNeedsTwoCatalogs`, `TestDeleteAtHangingServersIsUnansweredOnlyWithACheckedCookie`.

**Cost.** An ordered command, a shared sync of two catalogs so that a rebuild keeps it, and 12 bytes of metadata for each forwarded delete, and an empty part for a volume that has one before its import.
Records are never released. 24,000 deletes took 8 and 17 s in two runs on four busy cores.
