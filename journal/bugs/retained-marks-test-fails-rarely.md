# A replica that is repaired after the seal is never recorded as verified

**Found by** `TestPeerOfARestartedCoordinatorDropsItsMarksAfterTheSeal`, which failed in 2 of 600 runs, and in 2 of about 700 with a trace.

**Symptom.** After the seal, a replica kept the commit marks of its volume. That costs about 8 bytes for each file, and leaves a rebuild less evidence that the volume is complete.

**Cause.** The volume was sealed while the report of a third copy was in flight. The replica's comparison found that file unheld, so it recorded no verification.
It then repaired the file and counted as permanently complete, so no further comparison ran until a compaction or a restart. The test depends on the order of goroutines at one simulated instant.

**Failed attempt.** 90 repetitions all passed, which suggested an overloaded machine. The rate was merely below one in 90.

**Fix.** A comparison of a sealed replica that finds something to repair is followed by another.

**Test.** `TestReplicaThatIsRepairedAfterTheSealIsRecordedAsComplete`.

**Cost.** One more read of the file states from the metadata, after each repair of a sealed replica. Not measured.
