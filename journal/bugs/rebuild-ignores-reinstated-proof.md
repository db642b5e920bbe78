# A complete rebuild did not restore a missed file of a replaced replica

**Found by** a model tester of [an earlier fix](rebuild-misses-file-with-corrupt-headers.md).

**Symptom.** A rebuild missed a file whose only intact copy was absent. That replica was replaced, and returned. The status asked for another rebuild, after which the file still got 404.

**Cause.** The replica became the source of a move again before the step that takes the files of verified retired replicas as proven, so that step skipped it.

**Fix.** The step covers all replicas that were retired when the merge began. It has no other cost.

**Test.** `TestRecoveryCommitsAMissedFileOfAReplicaThatWasReplacedSince`.
