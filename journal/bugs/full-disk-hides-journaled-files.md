# After a power loss, a full disk did not serve its last small files

**Found by** a model tester of disks. No release has it: 0.2.0 does not retain a journal.

**How it showed.** Three servers lost power, and another program filled their ext4 file systems. After the start, 11 of the last 400 saved files got 503 until space was freed. With the fix, all 400 were served.

**Cause.** The replay had no space, so the journal was retained. Reads used only the index, which had no entry for those files.

**Fix.** A failed replay keeps in memory the records whose keys are free, the latest of each key. A read that no other replica can answer uses them, and so does a read by another replica.
Such a copy must be verified like any other, because a journal also has failed uploads. It counts for nothing else: the replica still reports the file as missing, and repairs it.
One replica's failed replay also no longer skips the disk's other replicas.

**Rejected, by reading the code.**
- A fallback inside the store's `Open`. An upload could store other content under the free key and verify it, between a read's open and its check.
- Space from the journal's own blocks. The program that filled the disk can take each freed block first, and a crash in between must lose no frame.

**Rollback.** The manual said to wait for `smalti status --check`. At cluster version 2 that still failed after all three journals were gone, because a capacity [grows only at a restart](restart-on-full-disk.md).
The status also does not know of retained journals. The step is now to wait until the file is gone, which took at most 4.4 s. Release 0.2.0 then served all 400 files.

**Tests.** `TestFullDiskServesFilesFromItsRetainedJournal`, `TestFailedUploadIsNotServedFromARetainedJournal` and `TestJournalIsReplayedSoonAfterSpaceIsFreed`.

**Cost.** The records of up to 8 MiB for each retained journal stay in memory. Until the replay, the status can say that reads fail although they work.

**A regression, fixed.** A model tester of this fix repeated a failed upload with other content in the 5 s between freed space and the replay, and then caused a second power loss on a full disk.
Of the two retained journals, the one whose random name came first served its content, in 3 of 3 runs the failed upload. Now no journal opens while one is retained (`TestNoJournalOpensWhileOneIsRetained`).
So a disk whose journal has a bad sector syncs each replica separately until that file is removed. That cost is not measured.
