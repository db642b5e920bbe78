# One ordinary fault sealed a volume under its long uploads

**Found by** three model testers: of request histories, of HTTP and of replication.

**Symptom.** An upload that ran for over 62 s after its volume began to drain got 503 `sealed` after its last byte, 6 times of 6. The trigger was a pause or
a partition of one metadata node for 2 s, or a pause, a SIGTERM or a disk failure of the receiving server. The same partitions aborted running compactions.

**Cause.** The scheduler took "no answer" for "no". It ignored the report of every replica that looked unavailable in one round, and a metadata node that
returned planned before it had caught up, when all looked so. The compare-and-swap passed, because reports change no epoch. A server whose own replica had closed no longer reported its uploads.

**Fix.** Each decision was checked for its evidence:

| Decision | Evidence now |
|---|---|
| Any | The node caught up with a majority in the last second |
| Seal | Every replica's server reports no upload, or was silent for 60 s; for the grace period if its last report had one. Heartbeats also list the uploads whose local replica has closed |
| A server is dead | No heartbeat at all during a grace period of observed rounds. The node's own pause, and a server's long shutdown, had counted |
| End of a compaction grant, end of a rebalance | A silence of 10 s |
| Removal of a replica | The replicas that stay are known, not estimated, to be reachable |
| Smaller reservation | Unchanged. It is reversible, and to wait for a dead server would leave a small cluster without space for new volumes |

**Failed attempt.** The first fix restarted every silence while most servers were unreachable. A model tester showed that the drain of a lost majority then never sealed a volume. Only the grace period restarts now (`TestDrainOfALostMajorityEnds`).

**Tests.** `TestSealWaitsFor*`, `TestDeadReplicaLosesItsCompactionGrant` and `TestEstimatedHealthErasesNoReplica` in `internal/scheduler`; `TestNodeThatHasNotCaughtUpPlansNothing`,
`TestOutageOfTheMetadataNodesIsNoPartOfTheGracePeriod` and `TestServerThatIsShuttingDownIsNotDead` in `internal/controller`. Two existing tests had asserted the bug.

**Cost.** A server that dies during an upload delays the seal of that volume, and so the end of its moves, by the grace period. One read round in each planning round, and
one more mutex in each upload; both unmeasured. The heartbeat's new field is sent from cluster version 3 on, so before that a disk failure can still fail a long upload.
