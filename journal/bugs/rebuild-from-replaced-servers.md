# A rebuild from replaced servers serves deleted files

**Found by** a model tester of the known limits, on real processes.

**How it showed.** Two servers were replaced while they were down, and 20 files were deleted with 202. A rebuild from only those two, with a true inventory and `--absent`, served all 20 without a waiver.
So did a rebuild from three servers whose loss was declared, which needed no flag.

**Cause.** The rebuild took two members of the newest replica list that it could see for a quorum. That list is as old as the disks.

**Fix.** An acknowledged delete is on two servers, so any two absent servers can hide one, whatever the lists say.

- With two absent servers, every volume with a file gets `may_lack_deletes`. No replica can confirm it, so it gets 503 until a waiver, or a rebuild without at most one server.
- The flag outlasts a rebuild that follows a declaration of loss, which makes the disks forget the absent servers. Until then, they also remember servers that only an inventory named.
- A rebuild needs an inventory if no log survives and no server has kept running. Lost disks equal those of a complete cluster, so only the operator can tell them apart.

**Rejected.** Exempting a volume whose listed replicas are all present. Three lost disks list only each other, and so do three index replicas that were recreated from shards.

**No fix.** Replica 4 joins and acknowledges a delete with replica 2. The metadata is restored to before server 4 registered, and replicas 1 and 3, which were down meanwhile, confirm the volume.
In a second execution, the site loses power at the time of that backup, and server 2 stays down. Every running node has the same disk in both, and the second must be served. Assumption 2 of the fault model excludes the first.
Refusing that delete until two of the old voters have it would only postpone the case: once repair has replaced replicas 1 and 3, a delete must get 202 without them.
If server 4 had registered before the backup, it is down in the second execution too. A restart with two of a volume's replicas is promised however many other servers are down.
A rebuild has the inventory to tell them apart, and a restart has none.

**Tests.** `test/fencing/replaced_servers_test.go`.

**Cost.** After a rebuild without two servers, all files get 503 until a declaration and a waiver, where only the volumes with two absent replicas did. The time of that waiver in a large cluster was not measured.
