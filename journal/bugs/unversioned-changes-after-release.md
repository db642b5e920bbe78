# Changes after release 0.4.0 had no cluster version

**Found by** a model developer, by reading the difference to that release.

**Symptom.** None in use. A server of each release could not have read the other's shard descriptors, and metadata nodes would have applied pinned moves and removed disks differently.

**Cause.** The changes were written when 0.4.0 was not yet released.

**Fix.** The records need cluster version 5. `ReadShardDescriptor` has its encoding of 0.4.0 again, and a shard's erasure time comes with its status. The stored cluster of 0.4.0 is now one that the released code wrote.

**Test.** `TestRollingUpgradeKeepsStripesAndObjects` rebuilds shards across the two releases.

**Cost.** One more call for each rebuilt shard.
