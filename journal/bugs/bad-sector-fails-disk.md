# One bad sector took a disk out of service

**Found by** a model tester of the storage engine.

**Symptom.** With one unreadable sector at the end of a log, under a journaled record, or in the journal or the catalog, a server served none of its other 50 files, or exited at every start.

**Cause.** The kernel reads a page before it changes a part of it. That read's EIO came from a write, and every failed write failed the disk. Start-up gave up on any read error in the journal or the catalog.

**Fix.** After a failed write, the guard reads the pages at its edges. If one is unreadable, the error counts as a read fault, and the probe judges the device. The log then
continues in a new segment. The journal and the catalog are read page by page, after probes, and a journal that cannot be repeated is retained until its files are appended anew.
Rejected: overwriting the bad page, which destroys its records if the fault is transient; and skipping it, since a file system may zero the rest of the last block when a file grows.

**Also examined.** A bad sector under the header of an index now causes a rewrite of the index.
A model tester of this fix found two more cases. A new segment under a running compaction gave `sync_file_range` a negative length, which failed the disk. And an unreadable
record stopped all hole punching, so a full disk had no space for its repair; the chunks of deleted files are now freed regardless. `readfault_test.go` has both.

**Tests.** `TestBadSectorAtTheEndOfALogStartsASegment`, `TestBadSectorInAReplayCostsOnlyItsFiles` and `TestJournalIsKeptUntilItsFilesAreInTheLog`.

**Cost.** The batch that meets the sector fails on that replica. A journal that stays unreadable keeps 8 MiB. Earlier releases ignore it.
