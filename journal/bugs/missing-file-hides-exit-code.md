# A missing file hid the other failures of a batch

Found by a model tester of the commands and clients.

**Symptom.** `get -` and `rm -` skipped an unavailable volume, but exited with 3, which a script may take for files that were deleted meanwhile.

**Cause.** The first failure gave the exit code, and a 404 comes sooner than a timeout.

**Fix.** The most severe failure gives it, including a failure to read the list.

**Tests.** `TestBatchExitsWithItsMostSevereFailure`.

**Cost.** None.
