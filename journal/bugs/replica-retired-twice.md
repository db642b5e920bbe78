# A resumed server retired its replicas twice

Found by a model tester of recorded histories.

**Symptom.** After a pause beyond the grace period, a server logged "replica is closed" hundreds of times, every 5 s until its restart.

**Cause.** The feed may repeat old epochs, and a retired replica has none in memory. An old epoch opened the store again, and a later one erased it a second time.

**Fix.** An epoch is ignored if the disk's catalog has a later one of the same log that retires the replica.

**Tests.** `TestRepeatedOldEpochDoesNotReopenARetiredReplica`.

**Cost.** One map lookup for each new replica.
