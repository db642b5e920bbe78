# Returning replicas lost a volume's switch and its recorded deletes

**Found by** a model tester of the operator's tools.

**Symptom.** The metadata was rebuilt with `--accept-loss` from the one replica that had missed a pass. After the two others had returned, and after a complete rebuild,
100 of 100 switched files got 503, and 40 of 40 files with a recorded delete were served.

**Cause.** The map and the records are only in the description of a part. The rebuilt description has a higher epoch, so it replaced the later state in the returning catalogs.

**Fix.** A catalog keeps what a description from a later log lacks, and its server repeats that until it succeeds: each delete as a record, or as a tombstone if the volume is switched, and the map with the action `RESTORE`.
Importers refuse a volume with a part that may lack files, so no second map competes. If one does after `--declare-loss`, it is in a higher part, and stays.

**Avoided.** An importer deletes unpublished files when it opens a volume. A map restored after that would have had them as deleted for good. In a rebuilt volume it now publishes its own map first.

**Rejected.** Uniting the states in the rebuild alone: the catalogs are overwritten before that, and the promise is that a delete holds once a replica returns.

**Cluster version 2.** At first, it kept the state only in memory, and the map waited for the finalize. The catalog field is now written there too: a volume server of 0.2.0 started on such a catalog, and became ready.
In place of `RESTORE`, the server takes the lease and publishes the missed switch, once for each missed map version.

**What remains.** At version 2, a finished import refuses `OPEN` and `PUBLISH`, and ignores `RECORD_DELETE`. A node of 0.2.0 must apply these commands alike, so only `finish-import --undo` lets them through.
A volume server must not send that: a crash before it finished the import again would admit importers that undo unrecorded deletes. A rollback to 0.2.0 discards the field when it writes the entry again.

**Tests.** `TestReturningReplicasRestoreTheSwitchAndTheRecordedDeletes` in `test/imports`, and `TestRestoreTakesOnlyALaterMap` in `internal/metadata`.
`TestMissedImportOutlastsARestart` in `internal/catalog`, and `TestMissedSwitchIsRestoredAtClusterVersion2` in `internal/imported`, with an expected failure for a finished import.

**Cost.** A catalog field and an action of cluster version 3, and a scan of each catalog's entries in each heartbeat interval, unmeasured.
