# With two racks, volumes ended up in one

**Found by** a model tester of replication; the server without a rack by one of request histories.

**Symptom.** A rebalance left 14 of 175 volumes in one rack, and the replacement of a dead server 24 of 421, with a healthy status. Beside two racks, one small server without `--rack` got a replica of every volume, and the cluster was full when it was.

**Cause.** The second rack was only a preference among the disks that were eligible in one round, and no rule moved a replica back. A server without a rack counted as one.

**Fix.** A move, a new volume or an imported part waits for a disk of the second domain that has space, even if that is busy or briefly unreachable. Only a replica that has to move may join the other two, and only if there is no such disk.
A volume in one domain is misplaced once the other has space, which also repairs existing clusters. Two hosts are treated like two racks. Only named racks count.
Elsewhere: the absent servers of a recovery, which have no host, each counted as one, so that a cluster on fewer than three hosts created no volume.

**Failed attempts.** A model tester of the fix found two regressions. During an upgrade, 0.2.0 nodes moved every volume that a new node had placed without the rackless server, 141 volumes in 40 s; that rule now waits for cluster version 3.
After the loss of the larger of two racks no server counted as dead, so new files got two copies indefinitely; the wait for a disk now ends after a silence of the grace period.

**Tests.** `internal/scheduler/placement_test.go`.

**Cost.** A second rack that is added gets a replica of every volume, as far as it has space. A replacement in one of two racks is limited by that rack's disks.
