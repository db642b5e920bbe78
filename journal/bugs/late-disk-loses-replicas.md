# A disk that opened late lost its replicas

**Found by** the model that fixed the [start with a hung disk](hung-disk-blocks-server.md), as a cost of that fix.

**How it showed.** One disk of a server needed 40 s for its start-up after a power loss. Its replicas were moved to other servers, although no call had failed.

**Cause.** A server registers without a disk that takes 20 s longer than another. The scheduler gave every missing disk the 10 s of a failed one.

**Fix.** A disk that is being opened, or is open and not yet registered, gets `--repair-grace-period`, like a restarting server. A call that fails or hangs during the start-up still fails the disk.
The heartbeat's existing reason tells the cases apart, so no format changes.

**Test.** `TestDiskThatOpensLateKeepsItsReplicas`.

**Cost.** The volumes of such a disk have two copies for up to 5 minutes. The status lists the disk as failed meanwhile, with the reason that it is being opened, since it serves nothing.
