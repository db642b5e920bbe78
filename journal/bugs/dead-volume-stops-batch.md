# One unavailable volume stopped a whole backup

**Found by** a model tester of the commands and the Go client.

**Symptom.** With 600 files on stopped servers, `get -` and `rm -` processed 0 of 3,000 available files.

**Cause.** Every `ErrUnavailable` counted as a failure of the cluster.

**Fix.** It stops the batch only if the metadata nodes do not answer either. After 64 such files in a row, further ones of that volume wait for 1 s in place of 10 s. Doing that after one skipped healthy files on a full link. Failures are printed as they occur, and no longer kept in memory.

**Test.** `TestGetContinuesPastAnUnavailableVolume`.

**Cost.** With all volume servers down, a batch reports each file instead of stopping after 10 s.
