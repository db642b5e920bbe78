# A lost segment of an unfinished compaction was not noticed

**Found by** a model tester of the storage engine, as a lead. A unit test confirmed it; it was not run on real processes.

**Symptom.** An older segment of a replica is removed or truncated while its server is stopped. The index still lists its files, so the replica counts as complete until a read or the scrub reaches them.

**Cause.** A start compared only the segment of the checkpoint with the index.

**Fix.** The first comparison also verifies, and has fetched again, each file whose record is beyond the end of its segment.

**Also examined.** A `.chunks` file that has lost fewer bytes than it has garbage had [the same fault](garbage-hides-truncated-chunks.md).

**Test.** `TestLostSegmentOfAnUnfinishedCompactionPutsItsKeysAtRisk`.

**Cost.** One `fstat` for each older segment after a start.
