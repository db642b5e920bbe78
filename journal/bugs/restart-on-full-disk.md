# A restart on a full disk outlasted the shortage

**Found by** model testers of request histories and of the known limits.

**Symptom.** After two restarts with no free block, intact files got 503, and complete replicas were moved. After one, assigns got 507 although the space had been freed.

**Cause.** The disk could not create `lineage.json.tmp`, but registered its new generation, so its next start looked like a restore. And the metadata took
a disk's capacity, which excludes other programs' files, only when the disk was acquired.

**Fix.** Without space, `lineage.json` is overwritten in its allocated block. A server renews its registration when a capacity has grown by over 1/8, and from cluster version 3 a renewal updates it.
Rejected: the size of the file system as the capacity, which would size volumes and headroom wrongly on a shared one; and a new generation, which fences the uploads in progress.

**Also examined.** `disk.json` and the index already tolerate a full disk.

**Tests.** `TestFullDiskStoresItsGeneration` and `TestCapacityFollowsSpaceThatAnotherProgramFrees`.

**Cost.** The capacity follows only after `smalti admin finalize`. A full copy-on-write file system may refuse the overwrite too; the disk then counts as outdated, which erases nothing.
