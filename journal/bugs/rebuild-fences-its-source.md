# A rebuild fenced a disk that it had read

**Found by** a model tester of combined faults, on real processes.

**How it showed.** The metadata was lost as an encoding started, and rebuilt with every server. Some servers restarted late and without a disk. When that disk opened, it was fenced as absent from the rebuild.

**Cause.** The first write of a shard held its disk open while it waited 30 s for a heartbeat, so the restarted server found its own lock. Repair replaced the replicas of the missing disk. The metadata then forgot the empty disk, and with it that the rebuild had read it.

**Fix.** The wait ends with the server's session. From cluster version 5 on, a source of the last rebuild keeps its record until its first grant.

**Tests.** `TestWaitForAHeartbeatEndsWithTheSession`, `TestSourceOfARebuildRegistersAfterItsReplicasWereReplaced`.

**Cost.** The record of a source that never returns stays until a declaration of loss. The speed was not measured.
