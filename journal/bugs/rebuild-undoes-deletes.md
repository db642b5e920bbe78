# A rebuild of the metadata undid acknowledged deletes

**Found by** model testers of the documented limits and of client histories.

**Symptom.** After a power loss and the loss of the metadata disks, `admin recover` brought back 60 of 60 files whose deletes had just got 202.
Deletes that got 202 while two replicas were down were undone whenever the third was absent from the rebuild.

**Cause.** A delete was acknowledged once the metadata log had it. The catalogs, which are all that a rebuild has, synced it up to 0.75 s later, if their servers ran.

**Fix.** After the commit, the server calls `PersistTombstones` on the volume's replicas, and answers 202 once two catalogs have synced the tombstone. It waits for
no particular replica, not even its own disk. A repeated delete does the same. Each replica first looks the delete up itself, so a server of a diverged history cannot plant a tombstone.
The deletes of a disk share syncs, and each sync is followed by a pause of three times its duration, at most 100 ms.

Deletes used to work on a disk without a free byte, so the catalog now ends in 64 KiB of zeros, and a rewrite that finds no space falls back to an append.

**Rejected.** Syncing the tombstone in the replica's log takes one sync for each volume, and a compaction drops it. Waiting for the periodic sync adds up to 0.4 s to each delete.

**Elsewhere.** Deletes of imported files use the same call. A delete in a volume that is already dropped gets 202 at once, so the scheduler now drops a volume only
while two of its replicas are reachable, drained or missing (`TestVolumeIsNotDroppedWhileTwoReplicasMissItsDeletes`).
A second tester showed that reachability lags a failure, so the controller also calls `PersistAllTombstones`, and drops only after two replicas have synced every tombstone
(`TestDropDoesNotAcknowledgeADeleteThatOneReplicaHas`). That delays a drop by a round of 250 ms. A missing, full, or drained and unreachable disk counts as synced, or the volume would never free its space.

**Tests.** `TestRecoveryUndoesNoAcknowledgedDelete`, `TestDeleteNeedsTwoReplicasAndDoesNotWaitForTheThird` and `TestDeletesAreDurableOnDisksWithoutAFreeByte` in `test/fencing`.

**Cost.** A delete takes one more round trip, a lookup and an fsync. In one run each, with eight nodes on 4 cores of a shared machine, its median rose from 1.0 ms in 0.2.0 to 2.5 ms, and
`rm` of 102,000 ids from 5.9 s to 11.2 s, with no failed upload meanwhile. With one server or one metadata node paused, the slowest delete took 7.5 ms.
With two replicas down it gets 503, although it takes effect.
A server of 0.2.0 lacks the procedure and counts as synced, so the promise starts once all volume servers are upgraded.
