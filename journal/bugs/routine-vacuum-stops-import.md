# A routine vacuum caused lasting refusals

**Found by** a model tester of the fixes for [lost tombstones](lost-tombstone-at-equal-revisions.md) and for [disks that are mounted in turn](disks-mounted-in-turn-lose-files.md), which caused them.

| Symptom | Cause | Fix |
|---|---|---|
| A failed upload reached one replica, and all were vacuumed. The volume never switched | The others counted as having lost a key that they never had | A key counts as lost only if the replica's last pass saw its file. Its highest key alone did not tell, as random histories showed |
| The same, after an old server had left the masters' list. That also ended the refusal of a lost tombstone | The absences were erased, so earlier ones looked new | They are kept, and count again after their replica's next pass |
| `FuzzMerge` got a refusal without any failed request | A lost key was refused although the replication was 000 | There, a replica that had the file and lacks it after a vacuum deletes it |
| Only one host's replicas were imported. A file that was deleted and vacuumed between two passes was refused, and stayed readable | A vacuum could not be told from another disk at the same path | SeaweedFS's `vol_dir.uuid` tells. If all passes have read one directory, its replica alone decides |

**Tests.** `TestFailedUploadBelowTheHighestKeyCausesNoRefusal`, `TestFailedUploadAndAVacuumOfAllReplicasCauseNoRefusal`, `TestChangeOfTheOldServersNeitherEndsNorCausesARefusal` and `TestVacuumedDeleteOfTheOnlyImportedDirectoryIsApplied`.

**Cost.** A UUID in the history, a number for each replica, and about 20 bytes for each key that one lacks.
