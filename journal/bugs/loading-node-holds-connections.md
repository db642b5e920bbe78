# A starting or busy node did not refuse within a second

**Found by** a model that read the code behind the late answers after restarts. Neither case is known to have caused those.

**Symptom.** A node accepted connections while it loaded its disks, and answered none until it had finished: by the capacity plan, 4 s for the metadata of 4 billion files. A running metadata node
neither answered nor refused while the goroutine of its log was busy, which has been seen to last 1.9 s.

**Cause.** The port was opened before the disks, so that a wrong address fails first, and the kernel completes handshakes by itself. The deadline of a read round
was enforced by the log's goroutine, and began only when that took the request.

**Fix.** The port is checked, closed, and opened again after the load, so clients and proxies see a stopped node and try another. To answer 503 meanwhile would need a second
HTTP server. An assign or a lookup over HTTP has its own timer. Volume servers already had theirs, and the Go client hedges.

**Tests.** `TestLoadingNodeRefusesConnections` in `internal/node`, and `TestReadIsRefusedWhileTheGoroutineOfTheLogIsBusy` in `internal/replog`.

**Cost.** One timer for each assign or HTTP lookup, which was not measured. If another process takes the port during the load, the node exits after it.
