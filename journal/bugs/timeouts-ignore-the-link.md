# The client's timeouts ignored the state of its link

**Found by** a model tester of the commands, after three fixes of single cases.

**Symptom.** On a healthy cluster behind 10 to 20 Mbit/s, `put` stopped with "overloaded" or "no progress and no ping for 600ms", or took three times what the link needs. `get -` skipped large files that followed tiny ones.

**Cause.** Hedge delays and the timeouts of dials, pings, connections, queues and retries were constants for an empty link. A full link keeps a healthy server silent for seconds, and each reaction sent more bytes.

**Fix.** One rule: silence counts only beyond the delay that the kernel measures. `dial.Link` takes the queueing time and the loss of connections that deliver from `TCP_INFO`.
A paused server raises neither, since its kernel acknowledges, and a dead one gives no sample. Hedges use the median over the servers, so one with a bad link is still avoided.
A photo whose bytes are acknowledged is not hedged for missed pings. An id that waited 20 s in the queue is replaced. `get -` has a separate limit for files above 256 KiB.

**Failed attempt.** With that delay alone, 12 photos of 5 MB at 1 Mbit/s and a queue of 20 ms took over 700 s, where the link needs 504: TCP's backoff outlasted it. An upload's timeouts there now also grow with its age.

**Rejected.** Scaling by the latency of calls or pings: a paused or overloaded server raises those too.

**Result.** The last 18 runs, from 1 to 100 Mbit/s with queues of 20 ms to 2 s, transferred every file, and put 1.05 to 1.31 times their size on the link.
The exception was 1.63, for 5 MB of files of 200 kB at 1 Mbit/s. The 12 photos took 516 s.

**Tests.** `client/congestion_test.go`, `TestLinkDelayNeedsCongestionAtMostPeers`, `TestTinyFilesDoNotRaiseTheLimitOfStreams`.

**Cost.** On a link so congested that [the pings of other nodes](loss-disables-failover.md) are late too, a paused server is left up to 15 s later, by a long upload 30 s later, and a small call to one that answers only pings after 60 s. A photo leaves a dead host 250 ms later.
`get -` makes one more call for each file; its speed was not measured. Outside Linux there is no estimate.
