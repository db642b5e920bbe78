# A drop erased the last copy of a file that a rebuild had missed

**Found by** a model tester of the rebuild.

**Symptom.** A rebuild [missed a file](rebuild-misses-file-with-corrupt-headers.md) whose only intact copy was on an absent retired replica. The other files were deleted, and the volume was dropped. The replica returned and erased its copy.

**Cause.** The rebuild prevented the drop for an absent former disk only if the volume already had `KeepsUncommitted`, which the removal of a verified replica does not set.

**Fix.** It sets that flag whenever a former disk is absent, unless a metadata node has supplied the sealed volume's final list of files.

**Rejected.** A returning replica could keep each file of a dropped volume for which it has no tombstone. But it has missed the deletes too, so it would keep them all.

**Test.** `TestMissedFileOfAnAbsentRetiredSourceOutlastsTheOtherFiles`. On real processes, the file gets 200 after a complete rebuild.

**Cost.** The known issue of empty volumes that stay after a rebuild is now more common: it covers each volume with a former disk that has left the cluster.
