# Restored metadata skipped its confirmation

Found by model testers of the metadata tier and of the operator's tools.

**Symptom.** With no volume server running, restored nodes issued 2,273 of 3,188 ids again, denied saved files and found deleted ones.

**Cause.** A copy from before the finalize has cluster version 1, which waited for no witness. And any heartbeat that was applied after the start counted as one, also if it had been
accepted before the copy was taken.

**Fix.** Every version waits. A heartbeat counts if this process received it, or if its cursor covers a slot that this process proposed, which no earlier process can have applied.
A bound from a read round would not do, since a node that starts late has accepted slots that the round does not see.

**Tests.** `TestHeartbeatFromBeforeTheRestartIsNoWitness`, `TestClusterVersion1WaitsForAWitness`.

**Cost.** One empty command for each start. Under version 1, each restarted node holds requests until it has seen heartbeats. The delay is unmeasured.
