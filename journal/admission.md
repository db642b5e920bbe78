# Admission

[connection-storms.md](connection-storms.md) continues this entry, and replaces some of its limits on handshakes.

## Problem

At 40,000 uploads/s over HTTPS, 0.1.0 failed 54 to 94% of them and never recovered. A delay makes an HTTP/1.1 client open one connection for each
late request. At that rate a stall of 50 ms asks for 4,100 handshakes, which take all cores of the volume servers for another 50 ms: the loop's gain is
about 1. The [earlier limits](overload.md) all sat behind the handshake.

Two rigs, both with the load generator of 0.1.0. Figures are single runs unless they say otherwise.

- **One machine:** 5 metadata nodes and 6 volume servers on 6 pinned cores, data in memory. Other work kept the machine's load average between 20 and 300, so only a collapse can be told from its absence.
- **Separate machines:** 5 metadata hosts of 8 cores, 12 volume hosts of 4 and 16 load hosts of 8. They are virtual, lose up to 25% of their time to their hosts, and send all packets through a tunnel with one thread.

On one machine, at 70% of its peak, 0.1.0 failed 69% of the uploads, and had collapsed before the first fault.

Four traits of the generator decide most of what follows, and we learned each from a failed run.

1. A request that finds no idle connection dials, and then waits for that connection even if others become free.
2. Its handshake has no read timeout. An assign to a paused node hangs for the whole pause.
3. It has five slots for metadata nodes, and any error moves a slot to the next node permanently. Slots that meet stay together.
4. A full pool serves its waiters oldest first, so each gets a connection at its deadline, times out, and closes it.

## Handshakes

| Design | Result |
|---|---|
| A budget by measured cost: 30% of the threads while 8 requests for each are in progress, and a reset after 400 ms | One machine: recovers by itself. 1 to 19% failed, the more the busier the machine was. |
| ... and a reset after 150 ms once clients give up | Worse, 48% failed. Each reset is a new dial, and the generator used 7.6 of its 10 cores. A handshake costs the client more than the server. |
| **At most 16 in progress for each client, until its reply** | Kept. With 4, 16 or no limit, 9 runs had no collapse, so the gain is not measured. It gives each client a share, and lets probes pass. |
| A budget of 8% | One of two runs collapsed for 4 s. |
| **The share follows the goroutines that wait for a thread** | Kept. Requests in progress also rise with latency, which held back handshakes on nodes that were half idle. Alone it did not prevent the failure below: 235,068 against 194,570. |

On separate machines the cold start and the pause now passed, but a power loss of the next metadata node failed 14 to 17% of a run. Three slots met at one node.
Its handshakes queued for over 500 ms, the resets moved all three slots on, and the whole load circled the nodes for 15 s, which were alternately 25% and 78% busy.

Below, "merge" kills and restarts three neighbouring metadata nodes, 3 s apart. "Crash" kills all 17 servers for 3 s, which alone fails about 60,000. Failed uploads of 640,000:

| A client's queue of handshakes | Merge | Crash |
|---|---|---|
| Oldest first, reset after 500 ms | 67,946 | 309,701; no recovery |
| ... with twice the budget, and 64 for each client | 118,282 | 369,431; no recovery |
| Newest first from 80 ms, reset after 1.5 s | 1,149 | 288,820; no recovery |
| One early reset each 150 ms, the rest after 1.5 s | 22,842 (one load host also failed reads, before any fault) | 162,147 |
| All three changes | 2,059 | 248,988 |
| **Newest first and early resets**, 1 s, and handshakes do not slow assigns | **0** | 168,250 |
| ... without the limit on assigns | 2 | 182,814 |
| ... with 6 for each client | 50 | 149,952 |
| ... oldest first, an early reset each 80 ms | 64 | 134,438 |

More handshakes made it worse, against our guess. One early reset moves one slot, which spreads the load, as an early drop does for TCP flows. It fails
a caller that does not retry, so only busy metadata nodes do it.

We first took "busy" to mean that handshakes wait for the budget, and shortened the timeout to 700 ms without a trial. With real power losses, two runs of three then failed again
(68,827 / 146,820 / 1,617 of 1.4 million). Our guess is that a saturated tunnel makes handshakes wait for their client's reply instead. Both changes were undone.

### After a pause

A node that resumes finds thousands of handshakes that are 2 s old, whose requests have 100 ms left. Failed uploads on one machine: serving them, 120; resetting them all
at once, 530 and 579, because the retries then need as many new connections elsewhere; resetting them at twice the rate of their arrival, 1 to 238 in nine runs.

### HTTP/2

[The trial](../experiments/http2) hands such connections to `net/http`. Go's client, 512 uploads in flight, alternating runs on one machine:

| | HTTP/1.1 | HTTP/2 |
|---|---|---|
| 4 KiB, uploads/s | 22,688 / 21,346 / 22,175 | 17,345 / 18,230 / 17,773 |
| ... server CPU, µs | 289 / 310 / 299 | 374 / 363 / 374 |
| ... handshakes after the warm-up | 263 / 665 / 272 | 0 / 0 / 0 |
| 2 MiB, 16 in flight, server CPU, ms | 28 / 28 / 47 | 23 / 40 / 47 |

It removes the loop for the clients that speak it, but those of Python and Node do not, and a gateway removes it for all. It costs a quarter more CPU and
a second server. Rejected.

## Requests

The Go scheduler has no priorities. A bound on the requests in progress gives peers their turn all the same, because the rest wait without CPU.

A stall must refuse nothing, so the first version admitted every request that timed out in a queue less than a second old. A saturated generator sends in bursts, the queue
emptied between them, and one gateway refused only 2,012 requests in 12 s at twice the capacity. A stall is now told by requests that do not end.

Holding a refusal slows the retry, but takes a connection. With 12,000 held, the generator spent 38% of its time in `connect`, searching for a free port. The queue
now holds 2,048 at most, and leaves a quarter of the connections free because of trait 4.

## Assigns

`shed-assigns` was off because a stall looks like an overload. Assigns now wait for up to 250 ms before they are refused, so the limit is always on.

| Signal from a volume server | Result at twice the capacity, plain HTTP, volume servers on one core |
|---|---|
| The least time to two votes, and the queue of requests | 66% of the peak with unlimited connections, but 10% with 1,000 or 1,500 to a node. The queue was in the accept backlog, and no upload ended that could report it. |
| **Also the age of a new connection's first bytes, reported on each accept** | 92% over 7 s with 1,500 connections, after two seconds at 27 to 42%. |
| Also the queue of handshakes | Refused 170,154 assigns after a crash while the volume servers had idle CPU. Removed, although the next run refused nearly as many. |

The commit is left out of the signal: refusals load the metadata nodes, which would lower the limit further.

On separate machines over HTTPS, with three volume servers of one core each, twice the capacity kept 38% of the peak, and the volume servers refused 173,254 handshakes.
**Counting the share of attempts that end in a refused handshake** gave 54%, and 44,835.

## The gateway collapsed too

Sixteen gateways before those three servers saved nothing from the third second at twice the capacity, and did not recover at 70%. One gateway on one machine had not shown it.

- The Go client drops a call that cannot meet its deadline, but an HTTP request has none. Calls waited for up to 10 s, oldest first, for callers that had left. They now wait for 700 ms, and then the newest goes first.
- Each gateway kept 128 hedges in progress, and hedged everything after 250 ms. In a closed loop of 8,192, the servers did 175,000 uploads for 100,000, and the rate was half that of a loop of 2,048. Hedges that lose now have a budget of one call in 32.

Together they gave about half of the peak, and failures ended 3 s after the overload. Hedges were still a fifth of that run's uploads: a saturated server answers in bursts, so they often won. Now only a hedge that overtakes a silent node is free.
A fault run then had reads of up to 2.4 s at slow disks, which that budget could explain, so it applies only while the mean latency exceeds 250 ms.

With one gateway, a target latency of 200 ms in the client instead of 500 kept 87 and 80% of the peak against 82 and 65%. It was not adopted, because it would cap the throughput of disks that take longer than that.

## Hedging a paused server

Through gateways, a volume server's pause raised a second's p99.9 from about 50 ms to 115: the hedge waited for twice the mean latency plus four deviations. It now waits one mean less if
the node answers no other call either, which gave 84 / 71 / 92 ms.

## Wrong answers that were the test's

Two runs reported 1 and 4 saved files as missing, all with "volume id 10 not found". A reset that the network drops leaves the generator's handshake hanging until a keepalive probe, 15 s later, and
it then looks the volume up once more. By then the script had started the next run's empty cluster at the same addresses. In the second of these runs we had recorded that the generators ended 3 s after that start.

## What no server can do

A caller that retries at once tries nine times in 2 s. At twice the capacity P, that makes about 13 P attempts a second, each of which costs a node 35 µs and the generator 70. That is
twice the servers' CPU for P uploads, and four times as much again for the caller. The limits hold only where both have that much to spare.

## Results at `8acbcb8`

Separate machines, TLS, default settings, 40,000 uploads/s of 512 B to 4 KiB with as many reads, a timeout of 2 s, and a new cluster for each of three runs. Gateways ran on 16 load hosts, and the Go client on 4.
A window's figure is each load host's worst one-second p99.9 among the seconds that overlap its 3 s, and then the median host. Upload latency in ms:

| | Through gateways | Go client | Directly over HTTPS |
|---|---|---|---|
| Failed uploads | 0 / 0 / 0 of 1.8 million | 0 / 0 / 0 of 1.8 million | **38,611 / 12 / 67,816** of 1.4 million |
| p50 of the run | 20 / 20 / 23 | 16 / 17 / 17 | 54 / 35 / 50 |
| p99.9 of the run | 58 / 65 / 65 | 45 / 47 / 60 | failed / 1,948 / failed |
| No fault | 87 / 61 / 73 | 52 / 56 / 66 | 97 / 74 / 85 |
| A metadata node pauses for 2 s | 62 / 48 / 75 | 48 / 49 / 60 | 2,048 / 2,007 / 2,032 |
| It resumes | 58 / 49 / 73 | 43 / 60 / 61 | |
| The next one loses power | 49 / 58 / 58 | 40 / 49 / 69 | 161 / 1,720 / 1,794 |
| It restarts | 50 / 48 / 56 | 57 / 44 / 70 | 113 / 79 / 143 |
| The next one is partitioned | 48 / 71 / 62 | 45 / 38 / 63 | failed / 1,425 / failed |
| The partition heals | 48 / 73 / 71 | 48 / 51 / 47 | failed / 1,368 / failed |
| A volume server pauses for 2 s | 64 / 71 / 57 | 55 / 46 / 60 | |
| It resumes | 59 / 63 / 64 | 40 / 41 / 52 | |
| Another is killed | 54 / 82 / 68 | 41 / 50 / 59 | |

No answer was wrong. On the worst host, no window after a fault exceeded 94 ms through gateways or 81 with the Go client.

**Direct HTTPS misses its goal.** Nothing failed from the cold start. The pause failed 57 / 6 / 39 uploads and the power loss 0 / 0 / 200. The third fault, after which up to four of the generator's slots meet at one node, failed
up to 28% of a second's uploads, for 10 s in two runs. After a power loss of all nodes (one run), uploads failed until the load ended, 12 s after the last node had answered `/readyz`. The rate rose from 1,000 to 35,000 a second meanwhile.
That is slower than after the kills above, and we do not know why.

**Overload misses its goals too** (single runs, three volume servers of one core). Gateways kept 67% of a peak of 18,500 uploads/s at 2.7 times that load; the hosts were slower than planned, so the load afterwards was 95%, and failures lasted for 9 s.
Direct HTTPS at `26c3fc4` kept 54%, and failures lasted for 9 s after the return to 70%. On one machine, callers that obey `Retry-After` kept the whole peak through a gateway, and failed no more once the overload had ended.
