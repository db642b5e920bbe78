# 2,000 servers in three zones

## The question

Do 2,000 volume servers, which all take uploads, hold 120,000 uploads/s beside 300,000 reads/s through gateways, with no failed upload, a p99.9 under 250 ms in each second after
a node, a rack or a zone fails or returns, and no upload over 1 s? If not, what grows with the number of servers?

One machine cannot answer it. At the site's rate little is batched, so an upload costs about 1 ms of CPU over all roles and a read about 0.4 ms: over 200 cores.
A ninth of the hosts first gives the CPU for each host, from which the full cluster is sized.

## Sizing

Virtual machines with tunnelled traffic (a round trip of 2 ms or more), TLS and tokens, files of 512 B to 4 KiB. Small files normally go to a few volumes, so these builds set `filesPerSecondPerVolume`
to 7, which spreads them as photos of 2.25 MB are spread. Nine volume hosts and five application hosts of four cores, one run each:

| Servers on a host, and their threads | Offered requests/s | Result | Volume hosts |
|---|---|---|---|
| 25, 2 threads | 46,700, the target for each server | 47% of the uploads failed; the application hosts were saturated too | 86 to 99% busy or stolen |
| 25, 2 threads | 20,000 | None failed; upload p50 61 ms, p99.9 233 ms | 81 to 92% |
| 12, 1 thread | 22,400, the target for each server | None failed; p50 39 ms, p99.9 289 ms | 53 to 75% |

The guess of 200 cores was five times too low for these machines. A volume server's profile is flat, with 28% in system calls and 16% in the scheduler; the servers took half of their hosts' busy time, and tunnels, loop devices and the kernel the rest.
So the question needs 162 volume hosts of four cores with 13 servers each, 64 application hosts of six cores, and five metadata hosts of eight.

## The second question

A zone's return stopped most requests for 8 to 13 s. Which calls saturate the metadata nodes then, and do bounds on them end it? That needs over 2,000 real servers, but fewer reads:
108 volume hosts with 20 servers each, and 32 application hosts.

Each row is one run, on hosts whose speed and steal time differ from start to start, so only large differences mean anything.

## The target

2,106 servers, 615 writable volumes, 64 gateways with `smalti bench --protocol http`, a timeout of 2 s. No answer was wrong in any run.

| Uploads/s and reads/s | Case | Result |
|---|---|---|
| Closed loop | All gateways start cold | The preload failed at 62 of 64 hosts: assigns waited up to 2 s for keys, beside 135,000 first connections |
| 120,000 and 300,000 | No fault, 2 generator threads | 6.2% of the uploads failed, at 19 hosts |
| 120,000 and 300,000 | No fault, 5 threads | 8.7% failed, at 8 hosts. At the other 56 the median p50 was 103 ms and p99.9 472 ms |
| 60,000 and 150,000 | A metadata node pauses for 2 s | None failed; p99.9 451 ms in the worst second, against about 380 without a fault |
| | A rack is cut off, and returns | None failed; 599 ms, longest 1.03 s |
| | A zone is cut off | None failed; 795 ms |
| | It returns | **222,000 failed in 10 s** |
| | A zone loses power, and restarts | **690,000 failed in 15 s** |
| 91,000 and 227,000 | A zone is cut off | **Half failed, and nearly all after its return** |

**The target is missed.** Application hosts that failed without a fault had 20 to 75% of their time stolen where that was examined, so that part says little about Smalti. The collapse after a zone's return does.
The metadata hosts' tunnels are single threads, at about 60% with five nodes and over 90% in each collapse; a read round takes 15 to 45 ms where the network needs 2.
Real network cards would move that limit, but anything that multiplies calls when they get slow would still find it.

## What multiplied the load

2,160 servers, 60,000 uploads/s and 70,000 reads/s. One zone is cut off for 12 s; later another loses power for 12 s. Each has two metadata nodes.
Failed uploads are of about 4.3 million, without the one or two application hosts that also failed outside the faults, except in the first two rows, whose hosts had more of those.

| Build | Failed uploads | Collapse after the heal; after the restart |
|---|---|---|
| Before | 573,000, most at four starved hosts | 4 s; none. The larger cluster had 10 s; 15 s |
| A node refuses while it fetches a backlog; bounded refreshes of locations; the server count in heartbeats; one commit call in flight for each server | 1,250,000 | 5 s; 18 s, which began 5 s before the restart |
| Also no liveness scan in registrations; two commit calls in flight | 334,000 | 6 s; 6 s |
| The same with four, as originally | 271,000 | 6 s; 5 s |
| **Also a budget for hedges to the metadata nodes, history checks refused during a backlog, and waits that check their last slot first** | **1,140** (21,949 with the excluded host) | None; none. Worst p99.9 about 2 s |
| The same at 40,000 uploads/s and 100,000 reads/s | 54,000 of 2.8 million (76,000) | None; 5 s |

- **Registrations.** Each one asked for the liveness of every server, under a read lock whose write side the log's goroutine takes for each heartbeat. Each heartbeat also discarded a cache whose
  computation sorts all servers under that lock. The log stalled for 250 to 880 ms at a time. On one machine, 2,000 simulated servers had not registered after 75 s; they now take 3.6 s.
- **Hedges.** A hedger's budget began at a mean of 250 ms, and allowed 128 hedges at once. A volume server has about six calls in flight, so it never applied, and 2,160 servers together sent
  about 1.4 calls for each one just when the nodes were slowest. The budget now begins at 20 ms, and allows two. The three changes of that row were not measured apart.
- **A returning node** held each request for 700 ms while it fetched, for 4 to 10 s. The first fix missed most requests, which wait in the history check before they reach the log's queues.
- **Lookups** rose from under 1,000 to 20,000 a second at each node in a collapse. A gateway looked a volume up after every failed read, and every 5 s while a replica was unresponsive. That is bounded now,
  but the lookups remained: the generator itself sends one after each failure. No gain was measured.

## Wrong guesses

- Fewer commit calls in flight, so that batches grow with the cluster. One call for each server cut the calls by a third, added 25 to 40 ms to the median, and ended no collapse. It was removed.
- A storm of TLS handshakes. They took a tenth to a sixth of a metadata node's CPU after the heal.
- The jump of the applied index by millions of slots. That is the window of the registrations' withdrawals.

## What remains

- The returning servers repair at once, and their `LookupFiles` calls wait for all reported slots.
- A metadata node receives about five packets for each call. Acknowledgments explain two; the rest was not traced.
- A node applies a backlog only about four times as fast as it grew.

## The questions for release 0.4.0

1. Does the release hold the customer's peak on 600 servers in three zones, 40,000 uploads/s beside 100,000 reads/s, through the faults of a node, a rack and a zone? The last such runs predate zones and erasure coding.
   That needs 60 volume hosts with 10 servers each, so that two zones can carry the load, and 40 application hosts.
2. Does the collapse after a zone's restart end if a gateway's hedges leave the budget only for a server that misses a ping? It appears only beyond 2,000 servers.

### Hedges only after a missed ping: no gain

A gateway calls each of 2,000 servers about once a second, so every slow upload looks like a silent node, and is hedged outside the budget. With the change, a server that was idle before the call had to miss a ping first.
2,160 servers took 60,000 uploads/s and 70,000 reads/s from 40 hosts, each with both gateways. In each run, one zone was cut off for 12 s, and another lost power for 12 s.

| Failed uploads of 3.7 million, in alternating runs | Before | With the ping |
|---|---|---|
| In all, at all hosts | 96,045, 173,953, 8,260 | 67,617, 231,687, 284,267 |
| While the zone was cut off | 30,524, 6,714, 565 | 0, 257, 0 |
| In the 13 s after it returned | 20,505, 29,606, 6,348 | 33,348, 96,019, 22,327 |
| While the other zone had no power | 8,744, 333, 0 | 9,735, 486, 147,274 |
| In the 16 s after its restart | 25,505, 136,576, 1,347 | 23,204, 134,909, 113,190 |

It helped during a partition, and was worse after it and in total, so it was removed. No answer was wrong. The hosts that failed most had lost up to 250 of their 430 CPU seconds to steal time, and the runs differ more than the builds do.
The earlier single run with 1,140 failures was a good one, not a typical one.

A first attempt at this series was wasted: its reports exceeded the size that could be collected, and the cluster was released before anyone had looked.

### 600 servers

Two runs of 300 s, on different hosts, each with three rounds of faults: a metadata node pauses, one loses power, a rack is cut off, a zone is cut off, and a zone loses power. [Performance](../docs/performance.md) has the method.

| Build | Failed of 12 million uploads; of 30 million reads | Upload p50, p99, longest | Worst one-second p99.9 without a fault; in the zone faults |
|---|---|---|---|
| `4bc2b7e8`, with the ping before a hedge | 0; 0 | 46 ms, 349 ms, 1.97 s | 381 to 537 ms; 472 to 1,541 ms |
| `565306fd`, the release | 16,340; 22,187 | 55 ms, 476 ms, failed | 228 to 1,278 ms; 437 ms to failed |

In the second, 16,292 of the failed uploads and all failed reads were at two of the 40 application hosts, which had 49 and 57% of their CPU time stolen. The median host lost 17%.
Those two failed only in zone faults, so a fault does raise a gateway's work. One run of each build cannot say whether the ping or the hosts made the difference.
