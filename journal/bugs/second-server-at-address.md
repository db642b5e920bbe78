# One start without its disk left an unreachable server

**Found by** model testers of replication and of field incidents.

**Symptom.** A server started once on an absent or unreadable directory, and then with its disk. `status --check` called its address unreachable for good, and `admin remove-server ADDRESS` answered that it was running.

**Cause.** That start got a new server id. A registration displaces the other servers at its address only if its own id is new.

**Fix.** The status calls such a server "replaced", and the controller removes it once it has no replicas. `remove-server` prefers the stopped server of an address.

To displace on every registration was rejected: two servers that swap addresses would have their replicas replaced at once.

A model tester of the fix started three or more servers that way. Their empty volumes had no replica to move from, so the status stayed degraded, and their ids counted as an unreachable majority, which stopped all repair.
Replaced servers no longer count, and a volume on them that never had a file is dropped, given each server's final report or an operator's drain.

**Tests.** `TestIdsOfStartsWithoutDisksDoNotStopRepair`, `TestUnusedVolumeOfReplacedServersIsDropped`, `TestServerOfOneStartWithoutTheDiskIsRemoved`.

**Cost.** If that start got replicas, the status is degraded until they are replaced, after the grace period.
