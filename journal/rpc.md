# Calls between processes

## The problem

An upload is five small messages between processes, and at 40,000 uploads/s an empty `net/http` exchange (about 30 µs
in the server and 50 in the client) for each would take 16 cores. One paused peer must never block a sender.

## Choices

**Own frames, not gRPC.** Not measured against gRPC. We needed three things that it does not offer: a send that cannot
block, a callback form of a call (a small upload then needs no goroutine), and failure detection that we control.
The payloads are protobuf, so only the 14-byte header is ours.

**One port.** Frames start as an HTTP Upgrade. A node has one address to configure, and one TLS listener.

**Close a silent connection after two seconds.** After a partition, TCP's retransmission timer has backed off to many
seconds, so a connection that survives is worse than a new one. The watchdog counts its own checks instead of reading
the clock, so a process that wakes from a pause does not close all its connections.

**Hedge by latency estimate, and probe with duplicates.** A node that loses a hedged call is moved to the end of the
order. Going back to it on a timer would cost one hedge delay for all calls in flight, each time. Instead one call in
500 ms goes to both nodes at once, and the node is restored when it answers in time.

## A real bug

Closing a connection does not discard what the kernel has queued. With 600 servers on separate machines, three seconds
after a 10 s partition healed, the abandoned connections delivered thousands of stale read requests, and all commits
stopped for 1.4 s. Call connections now close with a reset (`SO_LINGER` 0), and the reply to a read request is bounded.

## What did not help

A profile of 48 servers at peak load had the Go runtime's monitor thread at 8% of the servers' time, and the scheduler
at 16%. Three clusters of 12 servers ran at once on a busy machine, so that they saw the same noise, with 4,000 uploads
and 4,000 reads a second for 6 s. CPU seconds of the metadata nodes + the volume servers, in two runs:

| Variant | Run 1 | Run 2 |
|---|---|---|
| As committed | 12.7 + 11.4 | 13.0 + 13.2 |
| Socket reads and writes as raw system calls, which do not wake the monitor | 13.0 + 11.5 | 13.3 + 13.1 |
| The same, without the yield before each write | 13.3 + 13.4 | 13.1 + 12.8 |

No gain, so neither is in the code. Our guess that the monitor was woken by socket calls was wrong, or the file system
calls wake it anyway. In the same setup, fewer threads a process traded CPU for latency:

| Threads (metadata, volume) | CPU seconds | Upload p50, ms |
|---|---|---|
| 7, 3 | 13.1 + 12.4, 12.1 + 11.2 | 20, 27 |
| 2, 2 | 11.4 + 10.5, 11.1 + 10.3 | 28, 36 |
| 1, 1 | 11.0 + 9.2, 10.3 + 8.7 | 24, 34 |
