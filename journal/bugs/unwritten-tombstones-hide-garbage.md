# Tombstones that a full disk refused hide deleted files from `erased up to`

**Found by** seed 1003095 of `make simulate-system`, at a development commit of release 0.4.1.

**Symptom.** The status reported the deletes of a replica as erased, while its log still had two deleted files of 33 bytes.

**Cause.** The garbage of a replica is the length of its log, less what a compaction would keep, including about 4 bytes for each tombstone.
On a full disk only the index keeps a tombstone. The replica had 387 of those, so its 194 bytes of garbage came out as 0.

**Failed attempt.** Counting the tombstones of failed writes changed nothing: the record is refused earlier, when it reserves its space.

**Fix.** The replica counts the refused tombstones until its next compaction, and reserves no length for them.

**Not fixed.** The count is in memory. By reading, a restart before that compaction hides such garbage again while the volume is unsealed.

**Test.** `TestTombstonesThatAFullDiskRefusedDoNotHideGarbage`. **Cost.** One atomic load in the replica's statistics. Not measured.
