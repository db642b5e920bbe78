# A backup copied nothing without the archive of the name index

**Found by** model testers of public bug reports and of the clients' history.

**Symptom.** In a full cluster, a backup exited with 5 after 300 s. With one volume of the archive unavailable, it exited after 60 s. Neither had copied a file.

**Cause.** The archive was the only source of the index's state, and any failure of that step ended the run before the volumes.

**Fix.** If the archive fails or lags for 20 s, the run reads a checkpoint from an index node. If that fails too, it still copies the volumes.

**Test.** `TestIndexIsSavedWithoutItsArchive`, `TestVolumesAreCopiedAlthoughTheIndexFails`.

**Cost.** Such a run copies the whole index, and starts that copy again if its node fails; not measured.
