# One wrong clock and two stopped nodes froze or advanced the index's time

**Found by** a model tester of clocks.

**Symptom.** With one slow clock and two stopped nodes, two PUTs 10 s apart had the same `Last-Modified`, and objects expired right after their write. The fast reports of two stopped nodes and a third jump expired all objects. After a backward correction of all clocks, modification times stood still.

**Cause.** Each node reported its own clock, and the log time was the median of the last reports, however old.

**Fix.** A node reads the clocks of its peers, and reports a time within the bounds of a majority. If those leave a range, it continues by its monotonic clock, or by a peer's. Such a report stays true, so the log applies it as before. After a correction of up to 5 minutes, reports advance at nine tenths of the real rate.

**Rejected.** Expiring old reports: the slow clock would still decide. Giving writes the upper bound: a fast clock would then put them in the future.

**Test.** `TestWrongClocksAndStoppedNodesLeaveTheLogTimeRight`, `TestJumpsOfStoppedNodesDoNotAddUp`, `TestRestartedNodesWithDistantClocksWaitForAnotherNode`, `TestWriteTimesAdvanceAfterABackwardCorrection`.

**Cost.** One round of calls for each report, which waits 50 ms for a silent node if the other clocks disagree. Not measured.
