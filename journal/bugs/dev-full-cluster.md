# `dev` could not resume a full cluster

**Found by** a model tester of the commands and the Go client.

**Symptom.** It printed nothing for 2 minutes, and exited with 1. A refused `--garbage-threshold` was stored and failed the next start too, a `--dir` with a comma created directories
outside it, and Ctrl-C during the first bootstrap left a directory that no start accepted.

**Cause.** It waited for an assign to get 200, and checked those flags only in the nodes.

**Fix.** 507 counts as an answer. The flags are checked first, and the bootstrap runs to its end in its own process group.

**Tests.** `TestFullClusterCountsAsServing`, `TestInvalidFlagsAreRefusedBeforeAnythingIsStored`. The interrupted bootstrap has none.

**Cost.** None.
