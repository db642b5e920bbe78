# Saved files kept getting 503 after a full disk was freed

**Found by** a model tester of the storage engine, in the fix that lets a full disk open after a power loss. No release has it.

**How it showed.** Three servers lost power and started on full file systems. About 40 s after space was freed, up to 69 of the last 300 saved files still got 503. Nothing was lost.

**Cause.** The journal was retained, and `salvageJournal` doubled its retry delay up to one hour. That limit was meant for bad sectors.

**Fix.** After `ErrNoSpace` or `ErrOverloaded` the delay is at most 5 s, and only the first attempts are logged.

**Elsewhere.** Repairs retry after at most 10 s, and catalog writes at a fixed interval.

**Test.** `TestJournalIsReplayedSoonAfterSpaceIsFreed`.

**Cost.** While the disk is full, its retained journal of 8 MiB is read every 5 s. Not measured.

**Later.** Until the replay, the files that were only in the journal [were not served](full-disk-hides-journaled-files.md).
