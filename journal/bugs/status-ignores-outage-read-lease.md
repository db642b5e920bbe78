# The status was healthy while deletes waited for the outage-read-lease

**Found by** a model tester of the gateway.

**Symptom.** After a power loss of all replicas, deletes got 503 for the lease, and `status --check` exited with 0.

**Cause.** Only a metric counted the replicas that wait.

**Fix.** Each volume server reports its longest remaining wait with its links, every 2 s, and the status names it. A replica's first second is omitted, since a peer ends the wait within it after an ordinary restart or move.

**Failed attempts.** None.

**Test.** `TestStatusNamesTheWaitForTheLease`.

**Cost.** A script that waits for `status --check` after such a restart waits for the lease. Not measured otherwise.
