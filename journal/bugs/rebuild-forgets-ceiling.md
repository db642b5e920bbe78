# A rebuild forgot the ceiling on volume ids

**Found by** a model that compared the manual's limits with the guarantees.

**Symptom.** After a rebuild and before the next backup, `admin reserve` took ids above the ceiling. New volumes then had ids that a cluster restored from the backup uses too.

**Cause.** Only the log had the ceiling.

**Fix.** Each position has it, so every disk stores it. A rebuild keeps the highest of its sources.
A rebuild also skips ids, and about the sixteenth can pass the ceiling. The cluster then creates no volume, and the status names the backup that [raises it](backup-lifts-ceiling-of-other-targets.md).

**Two gaps,** found by a model's review. The disks sync their positions only every 5 s, so a power loss right after the first backup lost the ceiling. And the positions had it only from cluster version 5 on.
Until the log has a complete backup, the metadata node now waits for the sync of two volume servers. A failure does not stop the run: the backup is saved, is not recorded as complete, and fails.
The field needs no cluster version, since release 0.4.0 keeps an unknown field of a position, so no separate file was needed. A server keeps the highest ceiling, which a metadata node of 0.4.0 omits.

A cluster without files was at first exempt from that wait while every volume server was down. It no longer is, since it can get files later.

**Not covered.** If only metadata nodes of release 0.4.0 have served since the first backup, or the rebuild has only disks that precede it, the disks equal those of a cluster without a backup, which may use any id.
In a mixed cluster, a node of release 0.4.0 can record the first backup without the wait.
If one volume server is reachable, its disks suffice, so that a backup completes in that outage. `TestRebuildFromDisksThatPrecedeTheFirstBackupKeepsTheCeiling` expects the failure.

**Test.** `TestRebuildKeepsTheCeilingOnVolumeIDs`, `TestBackupRaisesACeilingThatARebuildHasPassed`, `TestRebuildKeepsTheCeilingAsSoonAsTheFirstBackupHasReturned`, `TestFirstBackupCompletesOnlyOnceServersHaveSyncedTheCeiling`, `TestFirstBackupCompletesWithoutOneServer`, `TestFirstBackupOfAClusterWithoutFilesNeedsAVolumeServer`, `TestWitnessKeepsTheCeilingThatRelease040Omits`.

**Cost.** Six bytes in each position of a cluster with a backup, and two syncs of each disk in the first backup. Not measured.
