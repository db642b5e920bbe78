# Tombstones that a full disk refused hide deleted files from `erased up to`

**Found by** seed 1003095 of `make simulate-system`, at a development commit of release 0.4.1.

**Symptom.** The status reported the deletes of a replica as erased, while its log still had two deleted files of 33 bytes.

**Cause.** The garbage of a replica is the length of its log, less what a compaction would keep, including about 4 bytes for each tombstone.
On a full disk only the index keeps a tombstone. The replica had 387 of those, so its 194 bytes of garbage came out as 0.

**Failed attempt.** Counting the tombstones of failed writes changed nothing: the record is refused earlier, when it reserves its space.

**Fix.** The replica counts the refused tombstones until its next compaction, and reserves no length for them.

That count is in memory, so a restart hid the garbage again. From its opening to its next compaction, a replica now has at least one byte of garbage if its log is longer than its live files.
Looking for tombstones that still point into the log was rejected: a discarded copy, or a record that a full disk has overwritten with a tombstone, has none.

**Tests.** `TestTombstonesThatAFullDiskRefusedDoNotHideGarbage`, `TestRefusedTombstonesDoNotHideGarbageAfterARestart`.

**Cost.** After a restart, an unsealed replica with tombstones is compacted once within the reclaim deadline, even if it has had no delete since its last compaction.
