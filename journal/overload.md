# Past capacity

[admission.md](admission.md) continues this entry, and replaces its limits at the servers.

## Problem

The goal is 80% of the peak throughput at twice the saturating load. The first design had only a memory limit on the
servers, and we expected that to be enough. In an open loop at twice the peak, almost no upload succeeded after the first
second, while the servers stayed far below the limit and refused almost nothing.

The queue was not in the servers. It was in the client's send buffers and the sockets. Once it was longer than the hedge
delay, every upload was sent to all three replicas; once it was longer than the timeout, all work was for callers that had
left; and each abandoned id then cost a delete.

## Options

| Option | Outcome |
|---|---|
| Only refuse at the server | Rejected on paper for the Go client: the server cannot see that queue, and each refusal is retried with its content. |
| A limit in the client, newest call first | Rejected on paper: a closed loop with many goroutines would starve its oldest calls. |
| A limit in the client that fails calls after a short wait | Rejected on paper: the same loop would get errors from a healthy cluster. |
| **A limit in the client that follows latency, oldest first, and does not send a call that cannot meet its deadline** | Chosen: `client/limiter.go`. |
| **503 at a server with 512 small uploads in progress whose last one took over 250 ms** | Added for HTTP clients. |

## Measurements

Three metadata nodes and three volume servers on one core and a RAM disk, on a machine that was busy with other work, so the
peaks vary. 1 KiB uploads with a 1 s timeout. Each row is a new cluster: a closed loop finds the peak, then an open loop runs
at twice that for 5 s. The versions alternated. The figure is the mean of the last four seconds.

| Client | Without both changes: peak, at 2x (uploads/s) | With them |
|---|---|---|
| Go | 18,900, **0** | 18,000, **22,400** |
| | 18,800, **0** | 21,700, **19,000** |
| | 20,300, **0** | 15,300, **23,600** |
| HTTP | 5,900, **4,400** (74%) | 7,900, **4,400** (55%) |
| | 8,700, **4,500** (52%) | 8,200, **5,900** (72%) |
| | 6,200, **4,600** (75%) | 6,100, **5,300** (87%) |

The Go client meets the goal; it can exceed its own peak because batches are larger with more calls in flight. Plain HTTP
does not. The server's refusal, the only change that affects it, is worth about 15% at most, which is within this noise. A
refused HTTP upload still costs an assign, the reading of its request and a reply, and one that times out costs a new
connection, all on the cores that the accepted ones need. Refusing at the assign would save part of that, and was not tried.

## The limiter's own collapse

The trials above ran on one core. On 32 idle cores, at 200,000 uploads/s against a peak of 108,000, the Go client saved
163, 0 and 0 a second while most cores idled. We first attributed that to the load generator's limit on calls in flight; raising it
changed nothing. With over 100,000 callers, those that waited and retried held up the limiter's mutex, which a call also
needs to end. Callers past 20,480 are now refused by an atomic counter:
80,535, 93,726 and 94,519 a second in alternating runs of 3 s. A longer backoff that came with it was dead code, since such
calls are not retried.

## Reads starved uploads

Reads and uploads have a limiter each. An upload passes more queues than a read, so a backlog of reads looked like congestion
to uploads alone. Their limit fell to its floor of 128, which could not shorten a queue that was not theirs. A limit now stays
above 0.7 of the other kind's calls in flight. One limiter for both was rejected on paper: slow disks would then delay reads.

| 360 servers, closed loop, 20 reads for each upload | Upload p50, ms | Reads/s |
|---|---|---|
| Before (one run) | 2,025 to 2,236 | 117,500 |
| No limiter (one run) | 129 to 164 | 213,500 |
| After (two runs) | 95 to 132 | 209,700 and 221,900 |

## One stall is not an overload

At 41,000 uploads/s, a commit stall of 0.3 to 0.5 s left thousands of uploads at a server, and the last one slow. The server
refused new ones, whose retries took up to 2 s. It now refuses only after a second in which every upload was slow, as CoDel
tells a standing queue from a burst.

## Plain HTTP still collapses

Five metadata nodes and three volume servers on three cores and a RAM disk of a shared machine, the generator on 15 others.
4 KiB uploads: a closed loop of 1,024, then 2.5 s at twice its rate with a timeout of 1 s and no limit on connections.

| Client | Peak, uploads/s | At twice that | Share |
|---|---|---|---|
| Go | 38,034; 52,870; 43,418 | 41,707; 55,719; 45,007 | 109, 105, 103% |
| HTTP | 15,314; 18,460; 16,209 | 0; 6; 0 | 0% |

The HTTP figure is far below the 55 to 87% above. Variants, in single runs that are too noisy to rank:

| The server refuses | 4 KiB, three cores | 4 KiB, two busy cores | 64 KiB, 12 servers and the generator on 18 cores |
|---|---|---|---|
| At 512 uploads, after the first slow one | 54% of 11,400; 23% of 14,600 | 19%, 0% | 32% |
| ... and holds each 503 for 500 ms, to slow the retries | 6% | | |
| At 128 uploads | 6% | | 26% |
| ... and holds each 503 | 5% | | 45%; about 15% in another run |
| At 512, after a second (the current rule) | 0% three times | 0%, 0% | |
| ... and at once for 3 s after an overload | | 1%, 3% | |

The current rule may cost some of this throughput. It stays, because the promise of one second comes first.

What stops it is the cost of an upload that is not saved. With a peak of P, a cost of S for a saved upload and R for a rejected
one, 0.8 P × S + 1.2 P × R ≤ P × S needs R ≤ S/6, which is 30 to 45 µs here. Its assign alone costs 39, the generator tries up
to seven times in its second, and a timeout closes a connection that must then be opened again. In the 64 KiB run that was
inspected, the errors were timeouts of dials and of PUTs, 14,000 sockets were in `TIME_WAIT`, and the sampled server had
refused only 77 uploads: the queue is in the accept backlog, before any admission. Above about 18,000 requests/s the
generator's limit of 20,000 open files also binds, so part of the collapse may be its own.

Only a rejection that the server never reads is cheap enough, such as not accepting connections while it is overloaded. That
was not built: a node has one port, so its peers and health checks would wait in the same backlog. An HTTP caller needs what
the Go client has, a bound on its requests in flight.

## One slow batch lowered the Go client's limit

The signal for congestion was the mean of the last 64 calls, which is one batch. In virtual time, with one batch in ten at 200 ms
and the rest at 45, 26,744 of 32,000 calls queued. The signal is now that most calls of a 100 ms window were slow, and none queues.
Uploads through the Go client were still the only late answers in the first [hour of faults](outside-check.md); the next section has the cause.

With at most 512 connections to a host, on an idle 32-core machine, plain HTTP kept 9, 51 and 50% of its peak of 83,000/s at 1.8 times
that load, and the Go client 63, 81 and 83% of 130,000 at twice. The host was busy in the first run.

## The Go client's limit follows throughput

We reproduced the late uploads by giving the fault check 19 cores, about 13% too few for its 40,000 uploads/s, and printing each
client's limiter every second. Every ordinary stall lowered the limit, and under saturation it stayed at 350 to 1,600 calls.
The load bounds its backlog as a whole, so the backlog moved to whichever of the four clients had the lowest limit: one had
14,917 callers waiting while two had none. A limit that backs off from latency holds a cluster at 100 ms whatever the callers' deadlines,
and gives competing clients unequal shares.

Single runs of a minute with the same faults. Other work shared the machine, so the rates are not comparable.

| Limit | Longest commit | Most callers waiting in one client, in the seconds that we read |
|---|---|---|
| Backs off by 0.7 past 100 ms | 2.2 s | 14,917 |
| None | 0.97 s | 0 |
| The successes of 300 ms | 1.8 s | 869 |
| **The successes of 500 ms, and a hedge delay that follows an overload** | 1.2 s | 0 |

No limit at all is the collapse at the top of this entry. With 24 cores, the chosen one gave 0.71 s through 15 faults. An overload now
settles above the longest hedge delay of 250 ms, so that delay rises to twice the mean latency, up to 700 ms. The price: while the cluster is
overloaded, the first calls to a server that pauses can take over a second.

Two details came from tests in virtual time. The first estimate was a decaying maximum over a period that grew with the lowest latency
seen. A client that joined an overloaded cluster then took 565 ms for the lowest, and the two clients' calls formed alternating
bursts that each read as the full rate: latency locked at 1.6 s. The period is now fixed, and the estimate is a mean.

## Four kinds of HTTP caller

The 9, 51 and 50% above measured the generator. It had 4,096 operations in flight and an unbounded FIFO queue before them, so
the servers saw a closed loop with a latency of 50 ms. The queue grew until each operation started at its deadline, timed out
and closed its connection. No server can drain that queue: the generator retries a 503 until the deadline, so a refusal holds a
slot for longer than an upload does. It also ignored `Retry-After`. That scenario is unchanged, and `smalti bench` has flags for the rest:

| Caller | Flags | Behaviour |
|---|---|---|
| Queueing | none | As above |
| Bounded | `--concurrency N --max-delay 200ms` | Fails an upload unsent if it has waited for 200 ms, as the Go client does by its deadline |
| Obedient | `--concurrency 1000000 --connections N --retry-after` | No limit but its 20,000 open files; with a timeout of 1 s, a 503 is final |
| Retrying | The same without `--retry-after` | Tries up to seven times in its second |

Uploads saved within the timeout of 1 s at twice the peak, as a share of the peak, without the first 2 s. Each run has a new cluster,
and the peak is that of a closed loop with the defaults.

- **Split** and **shared**: three virtual machines each, with 8 cores and a RAM disk; three nodes of each kind, 512 B, 20 s, 512 in flight if bounded, else 3,200 connections to a node.
  Split has the volume servers on one core, the metadata nodes on two and the generator on five. Shared has all servers on one core.
  These machines are noisy: a second closed loop, of 1,024 instead of 512, gave 86 to 141% of the first.
- **One machine**: `^overload` with five metadata nodes, 12 volume servers and the generator on the same 24 cores, a shared disk, 4 KiB, 6 s.

| Caller | `shed-assigns` | Split | Shared | One machine |
|---|---|---|---|---|
| Peak, uploads/s | off | 12,046 / 12,453 / 11,434 | 5,319 / 8,652 / 7,407 | 52,091 / 49,158 / 50,769 |
| Queueing | off | 0 / 0 / 0% | 2 / 0 / 0% | 14 / 13 / 12% |
| **Bounded** | off | **88 / 85 / 112%** | **118 / 102 / 72%** | **94 / 103 / 92%** |
| Obedient | off | 5 / 2 / 14% | 11 / 4 / 0% | 4 / 5 / 1% |
| Obedient | on | **79 / 83 / 81%** | 51 / 20 / 60% | 0 / 5 / 2% |
| Retrying | off | 4 / 1 / 17% | 4 / 1 / 1% | |
| Retrying | on | 3 / 3 / 1% | 3 / 0 / 1% | |
| Closed loop of 1,024 | off | 92 / 87 / 113% | 141 / 87 / 86% | |
| Closed loop of 1,024 | on | 92 / 83 / 119% | 62 / 61 / 48% | |

The bounded caller's gain is its own, with no change to the servers. With the switch, the split layout saves 4 to 44% in each of seconds 2 to 4,
and then reaches its level; with the same constants, one run of 12 s in four never recovered.

### What stops a caller without a bound

An HTTP/1.1 request in flight needs a connection, and a timeout closes it. At twice the peak P, connections open at P a second from the
first instant, and at 2 P or more once requests time out. In the collapse on the shared layout, the profile of a metadata node has 30% in
accepting, 11% in closing, 21% in replying and 11% in the assign. The three metadata nodes took 82 to 92% of the core and the volume servers 4 to 12%.
In an earlier run on two cores, a volume server had a few dozen uploads in progress while the accept backlogs of 4,096 overflowed. The state
sustains itself: one split run at 80% of the peak fell into it and stayed.

The roofline is R ≤ S/6, from above. On the shared layout S is 115 to 190 µs, so a rejected caller may cost 19 to 31 µs. A split metadata node used
0.29 of a core for 3,600 assigns/s and their commits, and 0.48 for about 8,300 requests/s of which over half were refused: some 40 µs for each refusal on an open
connection, mostly in `write` and `read`. That allows (S − 2R)/(S − R), or 47 to 73%, on shared cores. A retrying caller multiplies R by up to seven.
Only metadata nodes with cores of their own escape this bound.

On one machine the generator collapses too. With the switch on it took 65% of the cores, in timers and channels, against the servers' 20%, and
at 1.3 times the peak the share was still 8%. On the split layout it used 4.1 to 4.8 of its 5 cores in every collapsed run of an unbounded caller, so those figures include its own limit.

### Designs

Runs of 10 to 12 s with the obedient caller. † The peak of these runs was measured with the design on, which lowers it, so they flatter the design.

| Design | Split | Shared | Outcome |
|---|---|---|---|
| Refuse at the volume server, from 120 ms of delay † | 14, 1% | 0% | The assign, the connection and the request are already paid for. |
| Skip a request whose caller has closed (`TCP_INFO`) | 0, 15, 8% | 1, 0, 0% | In a FIFO queue the survivors are about to time out too. |
| Accept 500 connections a second † | 0% | 13% | The backlog then holds only connections that have timed out. |
| Refuse a share of the assigns, by the volume servers' delay, from 120 ms † | 88, 21% | 3% | Oscillates between an empty queue and one of 1 to 2 s. |
| Limit the rate of assigns, from 120 ms † | 84, 97% | 143% | Stable, and the best of these. |
| ... from 250 ms † | 65, 64% | 6% | |
| ... from 650 ms, which no tolerated stall reaches † | 1, 7% | 5% | The collapse has begun by then. |
| ... from 80 ms, ending 3 s after the last queue | 42, 42, 45, 95, 2, 64% | 7, 15, 21, 37, 0, 6% | The rate fell too far at the start, and the limit ended while the load lasted. |
| **... from 50 ms, ending 1 s after the last refusal, with a bound on the fall of the rate** | 79, 83, 81% | 51, 20, 60% | `shed-assigns` (20 s runs) |

We believed the 143% for several runs, until the peaks of 2,000 to 4,000 showed that the closed loop was being shed as well.

**The switch is off by default.** Half a second at twice the load and the backlog of a half-second stall look the same to a server. A stall must
shed nothing, and shedding works only if it starts within about 100 ms. It also refuses a closed loop that the cluster would have served.
A single slow server sheds nothing either way: the limit follows the median of the servers that get assigns. The Go client, whose assigns are not limited, and
files over 256 KiB, which report no delay, are outside it, so a bulk load through the Go client can leave HTTP callers 100 assigns a second at each node.

For the same reason, the volume server's own refusal now starts at a latency of 700 ms instead of 250. A saturated machine holds uploads for 300 to
600 ms for seconds, and they still end in time. Unbounded callers kept under 30% with either value.

## A slow refusal of `/submit`

When every replica answers 503 after 700 ms, the second file id makes the refusal take 1.8 s. Ending that attempt 950 ms after the body fixed it, but
`TestSubmitDeletesTheIDThatItAbandons` then failed: after a stalled commit, the second id is what saves the file. The late success was kept.
