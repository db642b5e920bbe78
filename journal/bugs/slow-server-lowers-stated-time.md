# A slow clock lowered the stated time of a file

**Found by** a model tester of clocks.

**Symptom.** Read in the code: an upload, restore or import through a slow volume server or gateway stored that host's time in place of a recent `ts`.

**Cause.** Each host took a time after its own clock for one in the future.

**Fix.** A gateway passes the stated time on. A volume server replaces it only if it is after the upper bound of the metadata nodes' clocks.

**Test.** `TestSlowServerKeepsAStatedTimeThatHasPassed`.

**Cost.** An upload whose time is ahead of the server's clock may wait for one call to a metadata node. Not measured.
