# A backward correction of the clocks stopped the index's archive

**Found by** a model tester of clocks.

**Symptom.** After all clocks were set back by 3 minutes, the restore point stood still and backups hung, with a healthy status. By the code, an index that was restored to a point ahead of the clocks had no archive until they had caught up.

**Cause.** Only nodes whose report was within 15 s of the log time got background work. A restored index took its history id from the first advance of the log time.

**Fix.** A node compares the reports with its own, so it always has a share. From cluster version 5 on, the first reports of a majority decide the history id, which exceeds that of the parent.

**Test.** `TestRunningNodesShareTheWorkWhileTheLogTimeIsAhead`, `TestRestoresOfAPointThatIsAheadGetDistinctHistoryIDs`.

**Cost.** None.
