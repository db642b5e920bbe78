# The status stated what its node could not know

**Found by** a model tester of the status page. The token check was a known gap.

| Symptom | Cause | Fix |
|---|---|---|
| "Uploads failing", while 50 of 50 succeeded | The node took its own partition for the upload's | A server that answers no ping gives *unknown* |
| "Uploads working" at servers with a stale key | The dry run had no token | It carries a new upload token |
| "Free 0 B" without a majority | The sum omits servers not known to be reachable | The page shows `?` |
| "NaN" after a rollback | Release 0.2.0 lacks the fields | The page shows `?` |
| "-3%" full | The recorded capacity lags the free space | The status raises it to the free space |

**Tests.** `TestUploadsAreUnknownAtANodeThatIsCutOffFromTheVolumeServers`, `TestStatusShowsNoMoreFreeSpaceThanCapacity`, "status with a stale key" in `test/frontdoor`, and `make test-browser`.

**Cost.** A ping for each dry run, and a request field that older servers ignore.
