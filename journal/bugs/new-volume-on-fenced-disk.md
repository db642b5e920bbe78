# A new volume gets a replica on a fenced disk

**Found by** a model that read the code. The bug is open.

**How it shows.** A cluster of three servers is rebuilt without one, whose disk is then fenced. New volumes get their third replica there, so they have two copies until the disk is included, emptied or replaced.

**Not changed.** A reachable third failure domain is always preferred. Without one, the only alternative is to create no volume, and a rebuild seals all others, so every upload would fail. The status names the fenced disk and its remedies.

**Test.** `TestNewVolumeGetsNoReplicaOnAFencedDisk` expects the failure.
