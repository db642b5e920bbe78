# A rebuild forgot the ceiling on volume ids

**Found by** a model that compared the manual's limits with the guarantees.

**Symptom.** After a rebuild and before the next backup, `admin reserve` took ids above the ceiling. New volumes then had ids that a cluster restored from the backup uses too.

**Cause.** Only the log had the ceiling.

**Fix.** From cluster version 5 on, each position has it, so every disk stores it. A rebuild keeps the highest of its sources.
A rebuild also skips ids, and about the sixteenth can pass the ceiling. The cluster then creates no volume, and the status names the backup that [raises it](backup-lifts-ceiling-of-other-targets.md).

**Open.** The positions of cluster version 4 have the format of release 0.4.0, so a rebuild before the finalize still forgets it.
So does the loss of all metadata together with a power loss of every volume server, within about 5 s of the start of the first backup: those disks equal the ones of a cluster without a backup.

**Test.** `TestRebuildKeepsTheCeilingOnVolumeIDs`, `TestBackupRaisesACeilingThatARebuildHasPassed`. `TestRebuildAtClusterVersion4KeepsTheCeilingOnVolumeIDs` expects the failure.

**Cost.** Six bytes in each position of a cluster with a backup. Not measured.

**Left to try,** by a model's review. The backup could wait until the volume servers have synced the ceiling. At version 4, a separate file that 0.4.0 ignores could hold it.
