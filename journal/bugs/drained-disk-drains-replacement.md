# The old disk of a drained server drained the server that replaced it

Found by a model tester of the fixes. No release has the bug.

**How it showed.** A drained server was started on a new disk, and later with `--data-dir OLD,NEW`. It took the drained id, and the new disk was drained too. No data was lost.

**Cause.** From cluster version 3 on, a drained server keeps its disks when another takes its address. `identifyServer` returned the first server with the address and an offered disk, so the order of the directories decided.

**Fix.** Of the servers with the address and an offered disk, a removed one ranks last. Earlier cluster versions apply the command as before.

**Test.** `TestDrainOfADiskOutlastsItsAbsence`.

**Cost.** None.
