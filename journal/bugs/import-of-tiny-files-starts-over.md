# A killed import of tiny files started over

**Found by** a model tester of the import.

**Symptom.** An import of 30,000 files of 800 bytes was killed after 30 of its 40 s, and the next run saved all of them.

**Cause.** A checkpoint waited until the new files had 16 times the size of the map, which files under 960 bytes never reach.

**Fix.** A map of up to 4 MiB, or 70,000 entries, is written after any progress. A larger one is also written when a sixteenth of its entries are new.

**Rejected.** A map every 5 s whatever its size: that is 90 MB for 1.5 million files, more than a throttled import saves in that time.

**Test.** `TestTinyFilesGetCheckpoints`.

**Cost.** Up to 4 MiB of garbage every 5 s for each open volume, until a compaction.
