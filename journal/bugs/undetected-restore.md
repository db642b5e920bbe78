# An undetected restore denied saved files and served deleted ones

Found by a model tester of the documented limits.

**Symptom.** Saved files got 404 and deleted ones 200: while the servers that saw the lost commands were down, and if all processes stopped just after the copy. A second bootstrap gave 404.

**Cause.** Any one volume server confirmed the history of all volumes, and a 201 or 202 does not wait until its position is stored.

**Fix.**
- Each volume is [confirmed by two of its replicas](../../docs/recovery.md#confirmation-of-a-volume), which first repeat the deletes that the log lacks. A key without a commit gets 404 only if they have no copy that may be saved.
  They repeat such uploads, also from one copy, and also if the grant of the key was lost.
- While a metadata node is absent, half of the servers with replicas must confirm. The first rule required more than half, and one lost rack then kept a cluster at 503.
- Until every node has run since the bootstrap, an unknown id gets 503.

**Failed attempt.** Withholding the whole cluster's confirmation until two replicas of every volume had given it. After a plain outage with two of six servers lost, nothing was served and no repair could start.

**What remains.**
- One witness is restored too, and the other is down. Every running node then has exactly the disks of a power loss at the time of the copy, with one server still down, in which reads are promised. No rule can answer the two differently.
  The same holds if the lost time replaced two replicas, and only those return, or replaced one, which returns with a replica that missed both the move's end and the delete.
- The witnesses are given up. If their disks are lost, all remaining state equals that of a power loss at the time of the copy, which destroyed those disks. A rule either serves the last copy in both histories or in neither.
  We tried the latter, by awaiting drained and missing disks too. After a plain outage, the last copy then kept its 503 although its peers were replaced: `TestLastReplicaIsServedAfterAnOutageOnceTheOthersAreGivenUp` failed.
  The wrong answers returned with `--declare-loss`, the only way out. A drain that began before the restart also counts as giving up.
- The repeats of an upload without a mark fail until the routine seal. We tried answering 503 for every unrepeated copy after the seal too. That removed the 404, but a failed upload then
  kept its 503 after a plain restart: `TestUploadThatCannotBeRepeatedDoesNotPreventTheSeal` failed. The two histories differ only on the absent disk. An [immediate seal](immediate-seal-ends-repeats.md) is fixed.
- Cluster version 2 has no confirmations. We enabled them there, and both of its tests got the right answers. But a server of 0.2.0 never confirms: on real processes, a restart of upgraded metadata nodes
  left a lookup at 503 until the servers were upgraded. Nodes of the two releases would also apply one command differently.
- Cluster version 1 has no positions. We enabled them there, and the 404 was gone. But after a rollback of the metadata nodes to 0.1.0, on real processes, the upgraded servers
  [refused them](restore-to-first-release.md), and all reads and uploads failed until the servers were rolled back too.

The last two could start only once every node is upgraded and none will roll back, which is what `admin finalize` states.

**Tests.** `test/fencing/restore_test.go`, `test/disaster/restore_test.go` and `test/disaster/confirmation_test.go`. The remaining cases are expected failures in `test/fencing/restore_limits_test.go`,
`TestRestoreOfTheMetadataAndOfAWitnessServesNoDeletedFile`, `TestFileWhoseCommitWasLostIsNotErased` and `TestRestoreBeforeTheFinalizeDeniesNoFileWhileItsWitnessesAreDown`.

**Cost.** After a restart of a majority, a volume with two absent replicas gets 503 until one returns or both are given up. Every replica loads its file states once more, and a read that precedes their reports
takes a few more calls; neither is measured. Uploads that an outage interrupted can become live files that no caller knows. Cluster version 3 has two more counters.
