# After a migration and a rebuild, the ids of a dropped volume got 503 instead of 404

**Found by** `TestRebuildAcceptsAnAbsentServerAsSoonAsTheFinalizeHasReturned`, which failed about once in 100 runs.

**Cause.** A disk from before cluster version 3 may have a replica without a catalog entry. If the first listing showed that its volume was dropped, the server
erased the replica and recorded nothing. `admin finalize` records the drops of the volumes that a disk has, so it found this one only if it preceded the erasure,
as it mostly did in the test. A later rebuild then knew nothing of the volume.

**Fix.** The listing adds the volume to the catalog before it retires a replica, as the periodic check of closed stores does. The erasure syncs the catalog first.

**Test.** `TestRebuildKnowsADropWhoseReplicasWereErasedBeforeTheFinalize` in `test/fencing`, which failed in 5 of 5 runs without the fix.

**Cost.** One catalog entry for each such replica; not measured.
