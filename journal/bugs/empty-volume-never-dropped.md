# Some empty volumes were never dropped

**Found by** the model that wrote [an earlier fix](moved-empty-volume-not-dropped.md), and by a model tester of the scheduler. A drain then needed a target for such a volume.

| When | Cause | Fix |
|---|---|---|
| A first replica was replaced while it was unavailable, or the volume was open at a restart of a majority and moved later | A retired replica may keep uncommitted files, and reports nothing. Nothing ended that doubt | The controller asks every server for its replicas that may have such files, and drops the volume once none has a retired one |
| A firewall blocks all calls from metadata nodes to volume servers | A drop needs two replicas to confirm their tombstones, and only such a call asked them | A server also syncs the tombstones of an emptied replica by itself, and tells the metadata nodes every 15 s |

The metadata does not record where a retired replica is. Asking all servers needs no new format, and also covers the volumes that release 0.2.0 has moved.

**What remains.** One server that is down and not drained, or has a failed disk, delays the first kind of drop, and that firewall prevents it.

**Rebuilt volumes.** A recovery forgets absent servers that had only retired replicas, so asking the known ones proves nothing, and no such volume was dropped. The recovery now ends the doubt itself
if the disk of every present and former replica gave evidence, and none has an uncommitted file. On real processes, such a volume is now dropped. Otherwise it stays, since its drop could erase the last copy of a saved file.
The earlier test never resumed the drops that a recovery pauses, so it would have failed with any fix.

**Tests.** `TestRebuiltEmptyVolumeIsDroppedOnceItsRetiredReplicaIsErased`, `TestKeepsUncommittedEndsOnlyIfEveryFormerDiskHasNoSuchFile`, `TestEmptyVolumeIsDroppedOnceItsRetiredReplicaIsErased` and `TestEmptyVolumeIsDroppedWithoutCallsFromMetadataNodes`.

**Cost.** While such a volume waits, each metadata node calls the servers that it waits for every 10 s. A server that was drained while dead, or removed, erases its uncommitted copies of a dropped volume if it returns.
