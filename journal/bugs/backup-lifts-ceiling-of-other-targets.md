# A backup to one target lifted the ceiling of the others

**Found by** a model tester of the backup.

**Symptom.** A cluster had two targets, and came near its ceiling on volume ids. After a backup to the first, it used higher ids. A cluster that was restored from the second created volumes with the same ids.

**Cause.** The log took the highest ceiling of any target.

**Fix.** A backup raises the log's ceiling only if the log proves that it has no other target. Otherwise it saves its manifest with the higher ceiling, and fails with the remedy:
back up to the other targets, and pass `--raise-ceiling ID`. The flag has a value so that one left in a script permits no later raise.
A ceiling for each target in the log was rejected. Rebuilds are the likeliest way to reach the ceiling, and they forget the targets; and an abandoned target would need a flag too.

**Two gaps.** A model tester of this fix showed that disks which are rotated at one mount point counted as one target, since the log had only hashes of locations. And `smalti backup` of release 0.4.0 still raised the ceiling.
A request now also has a hash of the repository's id. A copy shares that id, so a run adds a third hash if the log has a later backup than its only target. An upgraded metadata node records a request without hashes, keeps the ceiling, and answers with an error.

**Not covered.** Metadata that is restored from a copy lacks the targets that were added since. A copy of a target to which no backup has run is unknown to the cluster: every node and the target are the same with and without that copy.
Only `--raise-ceiling` for every raise would cover it, which fails the backups of each cluster with one target until an operator acts; not built. `TestBackupKeepsTheCeilingOfACopyThatHasHadNoRun` expects the failure.

**Test.** `TestBackupKeepsTheCeilingOfAnotherTarget`, `TestBackupKeepsTheCeilingOfAnotherTargetAtTheSameLocation`, `TestBackupOfRelease040RaisesNoCeiling`, `TestBackupToTheOnlyTargetRaisesTheCeiling`, `TestBackupRaisesACeilingThatARebuildHasPassed`.

**Cost.** One manual step for each 16,777,216 volume ids, in a cluster that has several targets, was rebuilt, or was backed up at cluster version 4. Without it, the cluster creates no volume once the remaining 1,048,576 ids are used or skipped.
