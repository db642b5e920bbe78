# Two hung disks delayed the photos for a third

**Found by** the model that [split the quotas by disk](replication-quotas-block-photos.md), as a limit of that fix.

**How it showed.** Videos waited for two frozen disks of one server, and another server was killed. Five photos that needed the first server's third disk took 20 s each.

**Cause.** A coordinator's quota for a peer is twice that for one of its disks, so two hung disks held all of it.

**Fix.** Content that has waited 0.5 s for the peer's quota uses a reserve of one extent, which each disk has for itself. A larger shared quota would only raise the number of disks that it takes.

**Test.** `TestTwoHungDisksLeaveAReserveForEachOtherDisk`.

**Cost.** A paused peer can hold 8 MiB more for each of its disks. Speed was not measured; content that finds quota takes the same semaphores as before.
