# A last intact copy on a retired replica was offered late

- **Found by** a model tester of the fixes. No release has the bug.
- **Symptom.** All replicas of a file were corrupt, and a returning disk had an intact copy. The file got 503 for 78 s, while 160 MB of other files were compared at 2 MiB/s.
- **Cause.** Only the comparison before an erasure offered copies. It runs for one replica at a time, and [keeps to the repair rate](retired-comparison-ignored-repair-rate.md).
- **Fix.** Each replica remembers the keys whose repair has failed. Every 10 s, a second worker of the disk asks for them (`ListUnrepairedKeys`), and offers those that every answering replica names. It also searches a stripe
  that has too few intact shards. It makes only the offers that the erasure makes, and erases nothing. A replica of release 0.4.0 does not answer, so its files wait for the comparison as before.
- **Failed attempts.** None. A first pass over the headers would not find corrupt content.
- **Tests.** `TestLastIntactCopyOnARetiredTargetDoesNotWaitForOtherFiles`, `TestRetiredReplicaRepairsAStripeDuringItsComparison`. On real processes at 64 KiB/s, the file was readable 12 s after the disk's return.
- **Cost.** Every 10 s for each retired replica: one call to a metadata node, usually one to a replica, and one for each shard.
