# A disk that was rolled back under a running process served a failed upload

**Found by** a model, from the documented limits.

**Symptom.** In simulation, a backup with a failed upload was copied over the directory of a running server, which then served that content with 200.

**Cause.** The process remembered that the key was verified, but not with which content. It read its lineage only at the start.

**Fix.** Each read compares the copy's digest with the [commit mark](../docs/identity.md#commit-marks) in memory. A replica that is verified after its seal has no marks, so the server also reads
`lineage.json` every 5 s. If that has another generation, the disk fails, and is opened again as an outdated copy. Such a replica can be wrong for those 5 s. A block device that is
rolled back under a mounted file system hides the lineage behind the page cache.

**Tests.** `TestRollbackUnderARunningProcessDoesNotServeAFailedUpload` and `TestRollbackOfAVerifiedReplicaUnderARunningProcessIsDetected` in `test/fencing`.

**Cost.** A map lookup for each read, not measured, and one cached read for each disk every 5 s.

## A process that is duplicated with its memory

This is not fixed. Both processes have one token and one generation, so one may vote for X with the second replica, and the other for Y with the third. Each pair, and the metadata
node that takes its commit, sees exactly what it would see without the duplicate. So no check of one upload can refuse it, and both get 201.

Only a comparison of the two commits can. That needs a digest in each commit, and an order between the commits of one key, which every upload would wait for.
The other sound rule, three votes of three, fails uploads while one replica is down. The first is a new commit protocol, and was not attempted.

`TestDuplicatedProcessDoesNotSaveASecondContent` shows it as an expected failure. A Go test cannot copy a process, so a stub casts the duplicate's one vote; all other nodes are real.

## Metadata nodes that resume from a snapshot of their memory

This is not fixed either. Take two runs that start from one snapshot. In the first, a node assigns an id to a client that has not uploaded yet, and then the nodes resume from the snapshot. In the second, they resume
without that assign. An assign changes only the node's memory and calls no volume server, so every disk and process of the cluster is equal in both runs. The second run must issue that key, so the first issues it again.

No check can tell them apart unless each assign leaves a record outside the snapshot, which is a new assign protocol. Discarding the keys after a jump of the clock was rejected: a resumed guest's clock need not jump,
and if all nodes resume, the log grants the next range twice. There is no test: it would have to copy a process, and two key pools that a test gives one grant would only repeat this argument.
