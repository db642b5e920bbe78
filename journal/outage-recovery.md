# Uploads straight after an outage

**Problem.** After a 10 s partition, uploads through a gateway kept failing for 5 to over 30 s, although an idle gateway saved a file within 0.4 s of the heal.
The gateway held each request through the outage, so the caller's bounded pool filled, and its queue grew to the length of its timeout. Each request then
got a connection just before its deadline, timed out and closed it. The reconnects took the CPU that would have drained the queue.

**Rig.** Six cores of a machine of 32 that had other work, with a load average of 5 to 144. Five metadata nodes, three volume servers, and a gateway on one core, 15 ms away.
An open loop of 5,125 operations a second, half of them uploads, with a timeout of 2 s. One caller is `net/http` with `MaxConnsPerHost` and one retry; the other is `smalti bench` of 0.2.0.
A failure is late if its upload began over 1 s after the heal. In the last column the outage lasts 4 s, and three busy loops share the gateway's core for 3 s after the heal.

| Late failures, one value for each run | `net/http`, of 28,000 | bench | Starved gateway, of 25,500 |
|---|---|---|---|
| Before | 25,189; 716 | 5,457 | |
| A circuit breaker, and no retries for callers that left | 0 in six runs; 23,706 at a load of 144 | 0 in three runs | 24,720; 23,899; 24,974 |
| ... and no limit on accepts | | | 20,888; 0; 25,272 |
| **... and refusals for 700 ms in its place** | 0 in five runs | 0 in three runs | 102; 0; 1,308. The last began 1.7 s after the heal |

A fourth starved run of the last row failed uploads before its outage, at a load of 106. With the second row, bench also had no late failure after outages of 1.2, 1.8, 2.2 and 2.5 s,
or at 8,000 operations a second. The outage of 1.2 s failed no upload at all. Ending the retries alone had earlier left bench failing for 2.4 to 7.9 s. We did not measure the breaker alone.

**When the breaker opens.** A breaker that opens on failed attempts would fail the requests of callers that are willing to wait. So it opens on lost calls: those whose caller left, or whose retries ended.
Each kind of call has its own, and the probes are spread over volumes, since one popular file on an unavailable volume could otherwise occupy them all. The Go client's own callers have deadlines, and get no breaker.

**A wrong guess.** After the first clean runs we took the breaker for the whole fix. It only keeps an outage from starting the collapse. Any shortage of CPU starts it too, and neither the limit on accepts
nor its absence ends it. Only answers that take no time empty the caller's queue. A gateway with TLS keeps the limit, because its new connections are costly; we did not measure it.

## Direct HTTPS

Four generators and the cluster on the same six cores, through a pause, a kill and a partition of metadata nodes, for 2 s each. Failed uploads:

| Generator | 2,400/s, of 36,000 | 4,800/s, of 72,000 | 6,000/s at a load over 100, of 90,000 |
|---|---|---|---|
| 0.2.0 | 9,756, from before the faults; 30; 0 | 2,266 | 61,475; 75,033; 63,681 |
| A bounded wait for the pool, and handshakes that end with their request | | | 88,143; 88,571; 87,915 |
| **... at most 16 handshakes, which outlive their requests** | 0; 0; 0. The longest took 713 ms | 705 | |

In the last two columns, uploads failed before any fault. The nodes were the same in each column.

The generator of 0.2.0 has no timeout for a handshake. A paused node's kernel accepts the connection, so the upload waits for the whole pause, which is its own timeout. No code of the node runs meanwhile.
**With that generator the goal of no failure is missed.** Refusing every handshake that has waited for a second would not help there, and would fail the bursts of clients that do wait.

## Slow requests

Nodes now log [the stages of slow requests](../docs/monitoring.md#slow-requests). We keep sums for each stage, not a list of events, so that a trace has a fixed size, and a connection reuses one.
Its CPU time is unmeasured, and the [late answers in the overlapping check](bugs/late-answers-in-the-overlapping-check.md) have not been rerun with it.
