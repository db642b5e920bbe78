# Small files over HTTP: regressions, the mixed peak and tiny volumes

## The problems

At `8a30cc8`, [on one machine](performance-0.2.0.md): reads of 4 KiB over HTTP were 38% slower than in 0.1.0, an upload with 600 servers took 28% more CPU, the mixed peak over HTTP had a
p99 of 415 ms, and 600 servers with volumes of 1 MiB collapsed at half of it. An upload cost 239 µs, against a goal of 140.

Unless a row says otherwise, the figures here are single runs of 2 to 6 s on an otherwise idle machine with 32 AMD EPYC vCPUs. Two runs of one build differ by about 10%, and the first
run on a new machine is much slower, so only larger differences count. The profiles are from a busy machine with Intel cores.

## The roofline

Shares of the servers' CPU for a 4 KiB upload with 2,048 in flight, and what they are of 200 µs:

| Part | Share | µs | Could it go? |
|---|---|---|---|
| Socket writes, which on loopback include the delivery | 18% | 37 | The two HTTP replies are 22 of that, and no request can share them |
| Socket reads | 8% | 15 | About a third finds nothing; see below |
| Writing and syncing three copies, and the log | 10% | 20 | No |
| The Go scheduler, `epoll` and futexes | 11% | 21 | In part, with fewer threads |
| Allocation | 7% | 13 | In part |
| All other code; no function has 2% | 46% | 94 | |

An assign alone costs 36 µs at 288,000 a second, where its read round is shared by hundreds. That is the price of an HTTP exchange here. An upload is two of them, plus the 62 µs that the same upload costs through the Go
client, whose messages are all shared. **That sum, 134 µs, is the floor of this design, and the goal is within 5% of it.** The rest of the distance is messages and syncs that are shared by tens of uploads, not by hundreds.

With 512 in flight, the rate is 512 divided by the latency. Six times SeaweedFS needs 7 ms. Of the 12 ms, 4.2 are the copies and 4.3 the commit. Each waits for about one and a half syncs of 1.3 ms, on a
device that 17 processes sync through one queue, and for up to four wake-ups of 0.4 ms. The assign's round is 1.5 ms, and the generator takes the rest. So the two syncs alone are 4 ms, and the goal would need everything else in 3.

## Reads: a few servers had all the files

The guess in the earlier entry was right. An HTTP client reads from the server that it uploaded to. On one host a volume had one fixed coordinator, and two volumes were active, so two servers got nearly all files.

| Option | Outcome |
|---|---|
| All replicas coordinate | Three times the commit calls. With half as many active volumes and 512 in flight, the volume servers took 217 µs for an upload instead of 168 |
| **The replicas take turns, for 1,024 committed files each** | Chosen. The count is replicated, so the nodes agree without a message. Reads reached 273,000/s beside 299,000 for 0.1.0, and cold reads 97,000 beside 92,000 |
| Also all replicas under any light load | The popular first files of the peak load then lay on nearly all 48 servers, each with its own read barrier: 7,000 `Sync` calls a second instead of 4,500. Dropped |
| Never all replicas for small files | Four of 12 servers got those files, and reads fell by a quarter on the busy machine. Dropped |
| **All replicas under a light load, if at most 8 volumes are active** | Chosen |

A saturated host no longer switches to three coordinators for small files, and a volume now takes 16,000 files a second, not 10,000.

## Idle servers

**Wrong guess: the reports of third copies cost the 28% with 600 servers.** Only the 12 busy servers send them. The other 588 were the cause: each had six periodic tasks on timers of their own, and a wake-up of an idle Go process costs
about ten context switches. Clusters of 30 or 40 idle servers, side by side on the busy machine:

| | CPU for each server, relative to 0.1.0 | Context switches a second |
|---|---|---|
| 0.1.0 | 1 (about 2 ms a second) | 65 to 71 |
| Before | 2.3 | 174 |
| The watchdog, the space measurement and the catalog share a tick of 200 ms | 1.8 to 2.0 | 144 |
| ... without disk probes | 1.8 | 145 |
| ... without writing the history position | 1.6 | 145 |
| ... without either, and without the tick | 1.3 | 108 |

The registration check and the announcements have since joined the tick. The tick itself stays, because the position on disk may lag by only 0.2 s.

## The mixed peak

| Change, each on top of the last | Upload p50, ms | p99, ms |
|---|---|---|
| Before, with 16 threads for the generator | 302; 582 | 540; 695 |
| Turns, and the savings under "Smaller changes" | 21 | 51 |
| 3 threads for each node, not 4 | 21 | 39 |
| Three active volumes, not four | 17 | 34 |
| The popular files on a third as many servers | 15 | 29 |

Two later runs of 3 s, after a warm-up of 6 s, had a p99 of 30 and 24 ms. The [final series](performance-0.2.0.md#the-series-at-c454f82), of longer runs on a busy host, had 208 to 561.

The load has two states. From a cold start the generator dials about 8,000 connections a second, and so falls about 0.8 s behind. With 16,384 requests and 11,000 connections it is slower, and sends only
a little more than the 82,000 a second, so the backlog takes from 2 s to longer than the run. In that state an upload spends 28 to 48 ms in its volume server and 5 ms in its assign; **the other 200 to 1,000 ms are a queue in the generator.**
With the 8 threads that `peak-http` gave it, the generator sent 85% of the rate while an upload took the servers 14 ms. It now has 16.

We suspected the limit on assigns of prolonging the backlog. It held no assign, and switching it off changed nothing.

## Tiny volumes

At 20,000 uploads/s, 90 volumes of 1 MiB fill each second, each on three other servers. A log of the assigns showed each node using 20 to 60 volumes in 300 ms, and all 175 once its fitting keys ran out. No sync was shared, the latency rose,
and the generator dialed until it had no descriptors left.

| Option | Outcome |
|---|---|
| Overfill a few volumes | Rejected on paper: 13 times the limit before a drain takes effect |
| One active volume for each node, and 3 ms between the log's batches | Still collapsed |
| Runs of 32 volumes on one replica set, once volumes fill quickly | Collapsed before the first run was created |
| Groups from the start, of a sixteenth of the writable volumes | 30,000 operations/s passed with a p99 of 53 ms, and 41,000 collapsed. While the servers registered, the groups had two or three volumes |
| Groups of at least 16 | Recovered from the cold start, but each new group took hundreds of connections, and the descriptors ran out after 6 s |
| **Groups of 64, from 56 disks on** | No failure in runs of 12 and 24 s |

The machine still had 18,000 connections after 17 s, so the margin to the generator's 20,000 descriptors is small. A group is bounded like one volume, so the default size and small disks are not affected.

## Smaller changes

| Change | Share in the profile before |
|---|---|
| Handlers and disk reads reuse goroutines | 10% of a read through the Go client |
| A replica remembers which ranges of keys its index has free | 5% of an upload through the Go client, and 2% over HTTP |
| A deadline moves only before a system call | 1% of an upload over HTTP |
| `Last-Modified` without interpreting the layout | 2% of a cached read |
| The descriptor table grows at the start | No CPU. Each doubling, from 256 descriptors on, blocked `accept` for 29 to 40 ms |

None was timed by itself.

## What did not help

| Tried | Result |
|---|---|
| Profile-guided optimization | 208 µs against 204 |
| Transparent huge pages for all processes | 208 µs |
| 1 ms between read rounds, with 512 in flight | Half the rounds, and 146 µs at the metadata nodes against 140 to 154 |
| One batch of the log and two commit calls in flight | Nothing |
| Pacing of rounds, batches and `Sync` calls at the peak | Nothing: a saturated machine batches by itself |
| Two threads for a metadata node | A quarter less of its CPU with 512 in flight, but a p99 of 169 ms with 2,048. One thread halved the rate |
| No journal, since each disk has one active volume | A quarter fewer bytes at the device. The peak's p99 was 28 and 24 ms against 30 and 24, and the rate with 512 in flight the same |
| A timer slack of 100 µs, not 1 ms | 21 to 24% more CPU with 512 in flight, and a p99 of 40 and 36 ms at the peak |
| A grown descriptor table for the generator | The cold start was as slow |
| Two generators with half the rate each | Worse, with 20,000 connections, in one run while the host was busy |

Not built: skipping the read that finds nothing after each reply. Go's poller forgets an event that precedes the read, so the whole request would have to run inside `RawConn.Read`, where it could not close or hijack its connection.
It would save about 3%.
