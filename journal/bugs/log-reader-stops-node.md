# A node depended on the reader of its log

**Found by** a model tester of field conditions.

**Symptom.** When the log collector exited, the next line killed each node with SIGPIPE, which systemd counts as a clean exit. When it stalled, one warning stopped a volume server's heartbeats.

**Cause.** Go exits on EPIPE at descriptor 2, and `slog` writes on the caller's goroutine, under one mutex.

**Fix.** Nodes and gateways ignore SIGPIPE. One goroutine writes the log from a queue of 4,096 lines, and reports how many it dropped. A caller waits up to 10 ms for its line if no other
is pending, so a crash loses none from a working log. A node that fails exits after 5 s even if it cannot print its error.
The access log already had a queue, but closing it waited for its writer without a limit, so a stalled reader prevented the exit, as a model tester of this fix found. It now waits 2 s.

**Tests.** `TestProcessRunsWithoutAReaderOfItsLog` (test/frontdoor), `TestCloseReturnsWhileTheFileIsBlocked` (internal/accesslog) and `TestBlockedLogKeepsItsFirstLinesAndCountsTheRest` (internal/node).

**Cost.** Lines beyond the queue are lost while the reader stalls.
