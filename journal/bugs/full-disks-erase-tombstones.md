# Full disks erased acknowledged tombstones, and a rebuild served the files

**Found by** a model tester of the storage engine; the further cases by the model that fixed it.

**How it showed.** Two disks were full, and the third server was down. After a compaction, a power loss and a rebuild, 612 and 1,494 of about 2,400 files were served whose deletes had got 202.

**Cause.** While a catalog has no space, only the store has a durable tombstone. Each step below assumed another copy.

| Step | Fix |
|---|---|
| Hole punching ignored that its checkpoint found no space | It keeps the tombstone records after the last checkpoint, and first merges them into unused bytes of their own pages |
| Compaction and index rewrites freed the tombstones of sealed volumes | They do so only after a sync of the catalog |
| The check before a drop took a full catalog for a synced one | The store makes the tombstones durable instead |
| The erasure of a replica ignored a full catalog | After a move, two replicas sync the tombstones first. After a drop, only the files' space is freed until the catalog has the drop |
| A checkpoint for a delete did not sync the index's header, and one for punching not its name | Both sync both |

**Rejected.** Keeping each tombstone's page frees nothing for small files. Emptying a moved replica would show a rebuild a verified replica without its files, since the full catalog lacks the move.
Skipping the directory sync for an empty index let a removed journal return, and overwrite the tombstones.

**Also examined.** Truncation removes only what follows the last valid record, and a catalog rewrite is atomic.

**Tests.** `internal/storage/keptrecords_test.go` and `test/fencing/full_disk_tombstones_test.go`.

**Cost.** No new format. Punching without a checkpoint reads the log after the last one, which delays that replica's deletes; unmeasured. Unindexed files of under about 70 bytes leave no room for a merge,
and keep their pages until a checkpoint fits. A volume is not dropped while two full disks cannot write one of its tombstones; they punch out its garbage meanwhile.
