# Connection storms

**Problem.** After [admission](admission.md), direct HTTPS still failed up to 4.8% of a run through metadata faults, and did not recover from a power loss of all nodes.
We had only the generator's totals, and had guessed at the causes.

**Rig.** The 33 virtual machines of that entry. A copy of the 0.1.0 generator counted, every 250 ms and for each node, its attempts by outcome, its dials and its open connections.
A sampler recorded each host's CPU and that of its tunnel. While exploring, `SIGKILL` stood for a power loss and a routing rule for a partition. Figures are single runs, and two runs of one
setting differed by up to 90 times, so we chose by the mechanisms in the traces.

## What fails

The generator never resumes a TLS session and speaks only HTTP/1.1, so tickets and HTTP/2 cannot help it. Its key exchange is X25519MLKEM768, and the certificates are already P-256.

| Failure | Cause |
|---|---|
| In a pause | The paused kernel accepts connections, and the generator's handshake has no timeout. About 3,000 assigns hang for the 2 s, and then have 0 to 600 ms left. |
| In a partition | The same for the few handshakes that were in progress. They hang until it heals, and no server can reach them. |
| After a kill or a partition | A storm at the next node, below. |
| After an outage | Storms that circle the five nodes. |

A metadata node serves 42,000 assigns a second on 3,500 open connections, but only 2,500 to 6,000 handshakes. When its load steps up, or it stalls, each request that finds no idle connection dials.
If the handshakes then slow the open connections, all requests dial, until each host has its 512: 8,192 handshakes, of which most miss the assign's timeout of 500 ms. Their errors move
the whole load to the next node. The requests that queue for a full pool get a connection at their deadline and close it, so the node loses the connections that it has just paid for.

## The budget

Failed operations of 1.8 million, through a pause, a kill and a partition of three neighbouring metadata nodes:

| Share of a metadata node's threads, busy and idle | Failed | In the partition |
|---|---|---|
| No limit | No recovery | |
| ... and X25519 alone | No recovery | |
| 50 and 90%, no early refusal | 145,240 | Nearly all |
| ... an early refusal after 30 ms | 43,542; 1,585 | Nearly all; 0 |
| ... and X25519 alone | 9,317 | Nearly all |
| 30 and 90%, as before | 1,235 | 0; no load was left at that node |
| **20 and 40%, in bursts of 2 ms** | 756; 150 | 0; 0 |
| 10 and 25% | 396 | 0 |
| 20 and 40% at all servers, and no timeout below 5 s | 4,725 | 4,720 |

Our first guess, from nodes that were 35% idle while handshakes timed out, was that the budget was too low. In every collapse the tunnel's one thread was at 90 to 98%, which the node's own
signal of saturation cannot see. Dropping ML-KEM saves a fifth of a handshake, and was not worth the weaker key exchange. The rows for 50%, 20% and 10%, except the last, also had a `gc-headroom` of 512 MiB.
The low budget made a closed loop fail at volume servers of one core, so they keep theirs.

The queue for the budget served the oldest first, and had up to 16 waiters for each client. At a metadata node of two cores that is 850 ms, so no handshake was in time. It now has two for each. With all changes,
such nodes at twice the volume servers' capacity kept over 59% of the peak, against 11% before (one run each).

## After an outage

All 17 servers are killed for 2 s. Failed operations, including those of the outage itself:

| Handshakes that wait at a metadata node | Failed | Last failure after the restart |
|---|---|---|
| No limit | | No recovery |
| As before | Over 170,000 | 11 s |
| Budget of 50 and 90%, refused after 1 s | 312,521 | No recovery in 9 s |
| Low budget, refused after 450 ms | 157,213 | 7 s |
| ... after 1 s | 135,249 | 8 s |
| ... after 3 s, with early refusals | 122,165 | 6 s |
| ... never | 101,686 | 6 s |

A held handshake occupies one of the pool's 512 places, so the other requests use the open connections, and no new storm starts. The cluster then did 89,000 to 121,000 operations a second from its first second.
But the held request fails, which is wrong after a single fault (the last row of the first table). So handshakes expire after 1 s once, and are held after a start and after such an expiry.

The goal was that no call takes 1 s once the nodes are ready. This generator cannot meet it: it starts operations in order, at most 4,096 at a time, and 160,000 are waiting by then. At 120,000 a second against
82,000 new ones, that takes seconds with no handshake at all.

## After a pause

The hung assigns must be refused, and each must then find an open connection at the next node.

| Refusals | Failed operations |
|---|---|
| At twice the rate of the arrivals, as before | 1,235; 1,106; 22 where an earlier storm had left 2,700 connections |
| At 1.33 times | 2,211; 1,049 |
| At the same rate | 1,585; 295. Each is left 0 to 100 ms |
| ... starting 175 ms into the backlog | 756; 150; 396. The first burst starts a storm |
| **... starting 110 ms into it** | 5 |
| ... at 1.18 times the rate | 872; 944 |
| An accept backlog of 128, all refused at once | 10; 12 |

With a short backlog the paused kernel drops SYNs, so most dials time out after 500 ms, with time to retry. But a storm overflows it too: with 256, one of three runs failed 12,934 operations. And a
connection whose ACK meets the full queue hangs for 3 s. Rejected. The chosen lead is close to a cliff on both sides, and depends on the client's idle connections.

## Gateways past capacity

Sixteen gateways and three volume servers; the load is 70% of the closed-loop peak, and 200% for 10 s. Shares are of seconds 3 to 9 of those.

Our first rigs limited the servers' CPU, to one core or half of one. Their peak varied from 8,700 to 22,500 uploads/s between runs, and write calls became twice as costly during a run, so they
could rank nothing. They kept about 50 to 140% of their peak. Without hedges the peak was 17,700 and 22,500 against 12,200 and 15,200: a server that answers in bursts looks silent. We did not
measure the final code there; [the earlier figure](admission.md#results-at-8acbcb8) was 67%. Disks capped at 25 MiB/s gave a peak of 14,100 to 14,600 in every run.

The servers stayed at their peak. The loss is uploads that end after their caller has left: a third attempt starts at 1.4 s, and took 600 ms.

| Limit in the Go client | Share | Latency at the servers, ms | Failures end after |
|---|---|---|---|
| As before | 86% | 610 | 4 s |
| Halved once calls time out in the queue | 89% | 430 | 2 s |
| ... and all hedges have a budget from 60 ms | 92% | 270 | 2 s |
| Halved after two slow periods in a congestion; a budget for uploads only | 92, 91, 90% | 250 to 550 | 2 s |
| **... and remembered while calls queue** | 90, 89, 88% | | 2 s |

Halving on any timeout is a trap: if the servers are 400 ms away and not saturated, one stall lowers the limit for good. Hence the test for saturation. The last two rows do not differ beyond noise.

## Results at `bb72132`

A new set of machines, with real power losses and partitions, and the unchanged generator. It was slower than the one above: a direct upload's p50 was 50 to 65 ms, against 37.

| Direct HTTPS, failed uploads of 1.4 million | Total | Before any fault | Pause | Power loss and restart | Partition |
|---|---|---|---|---|---|
| `bb72132` | 28,794 | 2,654 | 25,953 | 156 | 31 |
| | 2,437 | 0 | 1,599 | 0 | 838 |
| | 2,837 | 0 | 121 | 531 | 2,185 |
| ... with a `gc-headroom` of 256 MiB at the metadata nodes | 1,925 | 0 | 15 | 1,818 | 92 |
| | 5,173 | 0 | 5,031 | 142 | 0 |
| | 3,513 | 0 | 491 | 0 | 3,022 |
| `22f1d6b`, between those three | 1,531 | 0 | 63 | 1,468 | 0 |
| | Over 132,844, for 22 s | 0 | | | |

**The goal is missed.** With the earlier series, the old code failed uploads for 10 s or more after a fault in three of five runs. The longest in six runs of the new was 6 s. It does not make a good run better. In the first run, two metadata hosts lost 40% of their time to
their hypervisor. The headroom gains nothing, so the better figures of the first table probably owe more to faster machines and to `SIGKILL`, which closes connections at once.

After a power loss of all nodes, 173,353, 197,990 and 235,800 uploads failed, of which 120,000 to 140,000 began before the nodes were ready. The last failure began 8, 8 and 9 s after that.

At twice the capacity of three servers with half a core each, direct callers kept 45, 54 and 51%, and still failed 7 s later. Such servers already fail some at 70% while connections are new.

| Through gateways; no upload of 1.8 million failed | Run 1, ms | 2 | 3 |
|---|---|---|---|
| p50 and p99.9 of the run | 26, 85 | 23, 89 | 25, 66 |
| No fault | 85 | 113 | 53 |
| A metadata node pauses, and resumes | 100, 83 | 90, 82 | 55, 61 |
| The next loses power, and restarts | 99, 84 | 93, 81 | 64, 72 |
| The next is partitioned, and returns | 96, 76 | 97, 57 | 70, 72 |
| A volume server pauses, and resumes | 97, 90 | 61, 60 | 81, 76 |
| Another is killed | 76 | 94 | 68 |

One window, 81 ms against 53, is just over the bound of 1.5 times. No answer was wrong in any run.

A gateway's CPU for an upload, on three hosts: 87, 88 and 81 µs with 29,000 a second offered, which saturated the host that we checked; 141, 119 and 108 in a closed loop of 1,024; 220, 225 and 212 at 10,000;
470, 504 and 430 at 2,500. We changed nothing for it. On one machine with faster cores it was 59 µs at 61,000 a second, of which system calls took 31% and none of our functions over 2% by itself.
