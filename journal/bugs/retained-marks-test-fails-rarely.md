# A peer kept its commit marks in one run (open)

**Found by** `TestPeerOfARestartedCoordinatorDropsItsMarksAfterTheSeal`, once, on a machine with a load of about 100. It then passed 90 of 90 runs.

**Symptom.** After the seal and a compaction, the peer's catalog still had the marks of the volume. That costs about 8 bytes for each file, and loses nothing.

**Cause.** Not established. No fix was tried.
