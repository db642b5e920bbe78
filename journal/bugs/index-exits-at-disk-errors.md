# An index node exited at an unreadable sector, or on a full disk

**Found by** a model tester of the name index.

**Symptom.** With EIO in its journal or in a table, 10 of 10 starts failed. A full disk ended the process too.

**Cause.** Only a wrong checksum counted as damage, and every other error of the store or the journal was fatal.

**Fix.** A failed read of the state is damage, so the node copies a peer's checkpoint. If no peer runs, it opens its own state again every 2 s, since the error may be transient on all nodes.
It does the same while its disk is full, and reports the cause.

**Tests.** `test/indexnode/unreadable_test.go`, `TestNodeStopsAtAFailedSyncAndWaitsForSpace`.

**Cost.** One transient read error can cause the copy of a checkpoint. Not measured.
