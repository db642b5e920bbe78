# Commit marks of deleted files were never reclaimed

**Found by** a model that ran `make test-faults` with the seed 17445860380617335358, at 7,000 uploads/s for 4 minutes. No release has the bug.

**Symptom.** Three minutes after the deletes, 10.7 MB of live files took 90 MB, above the limit of 73. The one catalog that was examined had 5.3 MB for 5,813 files in the cluster.

**Cause.** A replica dropped its marks only all at once, when it was verified after the seal. One that was restarted, or had an uncommitted file, kept the mark of every file
that it had ever stored, on disk and in memory. The run had deleted 1.6 million.

**Fix.** Every 30 s a disk drops the marks that had a tombstone 30 s before. To drop a mark with its tombstone was rejected: a read that began before the delete could then serve
a copy that the mark contradicts. A tombstone that a recovery has voided meanwhile keeps its mark.

One disk also had about 20 MB more than the others, for a reason that was not found. After the fix, the seed passed 15 minutes at 4,000 uploads/s, with the check of space.

**Tests.** `TestCatalogDropsTheMarksOfDeletedFiles` in `test/fencing`, and `TestOnlyMarksOfDeletedFilesAreDropped` in `internal/catalog`.

**Cost.** One pass over the marks of the volumes with tombstones every 30 s, which was not measured. The format is unchanged.
