# A server of 0.2.0 counts as having synced a tombstone (open)

**Found by** a review of the limits in the guarantees. It is what remains of [a bug of 0.2.0](rebuild-undoes-deletes.md) during an upgrade.

**Symptom.** While a replica's server runs 0.2.0, a delete can get 202 before two catalogs have synced it. A power loss in the next second, with the loss of the metadata disks, would undo it. That loss was not run in a mixed cluster.

**Cause.** 0.2.0 lacks `PersistTombstones`, and an upgraded server takes that answer for a success.

**Failed attempt.** A prototype repeated the delete at the old server, waited out its minimum of 300 ms between syncs of tombstones, and then had it sync its catalog with `PersistImport`.
One upgraded and two old servers ran as real processes, once for each binary:

| | Today | Prototype |
|---|---|---|
| Median of 20 deletes in sequence | 4 ms | 304 ms |
| Deletes with 503, of 2,980, with both old servers' disks full | 0 | 192 |

The 300 ms would also add to a commit that a fault delays by up to 0.7 s, which leaves nothing of the promised second.

**No complete fix exists.** A client may send a delete to a server of 0.2.0. That server answers 202 after the commit, and calls no other replica; its metadata nodes may run 0.2.0 too.

**Test.** `TestServersThatCannotSyncATombstoneAcknowledgeNoDelete` in `internal/replica` is an expected failure.
