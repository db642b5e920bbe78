# 600 volume servers, on one machine and on many

## Setup of the separate machines

Virtual machines whose traffic passes through user-space tunnels, with a round trip of 3 ms or more. The tunnels use about
one core of a loaded host, and processor speeds differ between hosts. TLS and tokens were on.

| Role | Hosts | Cores each | Processes on each |
|---|---|---|---|
| Metadata | 5 | 8 | one node, `--volume-size 256MiB` |
| Volume | 20 | 4 | 30 servers, `--disk-size 2GiB --threads 2` |
| Load | 3 | 8 | one `smalti bench` |

Unless a section says otherwise, the figures are from commit 32a7937. Later ones are in
[capacity-runs.md](capacity-runs.md#separate-machines).

## Five minutes with faults

Each load host ran:

    smalti bench --mix upload=20,read=20,delete=1 --rate 27335 --concurrency 16384 --sizes 512B-4KiB --duration 300s --warmup 3s

One metadata node was paused for 2 s. Then one lost power and another was killed, both for 60 s. Then the other two were
cut off from everything for 60 s. One run; the ranges are over the three load hosts.

| Operation | Succeeded | Failed or wrong | p50 | p99 | p99.9 | Longest |
|---|---|---|---|---|---|---|
| Upload | 12,003,841 | 0 | 31-34 ms | 75-84 ms | 125-169 ms | 344 ms |
| Read | 11,996,841 | 0 | 13 ms | 36-38 ms | 75-91 ms | 236 ms |
| Delete | 600,818 | 0 | 11 ms | 27-29 ms | 72-92 ms | 219 ms |

Before the first fault a metadata node used 1.1 to 1.3 cores and 130 MB. The volume hosts were 38% to 74% busy.

### What failed on the way

**Every commit stopped for 1.4 s, three seconds after a partition healed**, in two runs of two. The first guess was the
test network, because all nodes showed TCP retransmissions at that moment; datagrams between idle hosts showed no gap.
Status samples then showed that the log's goroutine was busy on every node. The delay was the clue: 13 s after the start of
the partition is TCP's sixth retransmission. Connections that had long been closed delivered thousands of old read
requests, and each one scanned tens of thousands of log entries. Bounding the work of a read reply alone brought the
longest gap to 22 ms. Closed connections now also discard their unsent data. No test on one machine had shown this.

**All uploads went to three hosts after two nodes restarted**; see [key-prefetch.md](key-prefetch.md).

## Throughput by cluster size

One server on each volume host, default volume size, and a closed loop of 1 KiB uploads for 15 s with 1,023 in flight for
each host. The sizes alternated. Efficiency is relative to the mean for 3 hosts.

| Volume hosts | Uploads/s | Efficiency | Cores per metadata node, mean since its start |
|---|---|---|---|
| 3 | 92,000; 91,300; 91,200 | | 0.8-1.1 |
| 6 | 151,600; 160,200; 163,900 | 83%, 88%, 90% | 0.9-1.3 |
| 12 | 298,800; 278,200; 225,900 | 82%, 76%, 62% | 1.0-1.4 |

The goal of 80% is missed at 12 hosts in two runs of three. Assigns are spread evenly, so a closed loop runs at the pace of
its slowest host, and a larger cluster has a slower slowest host. An earlier run reached about 230,000/s with three of the
12 hosts idle: servers that register one after another can leave no fourth copyset that is disjoint from the first three,
and the scheduler lets an eighth of the disks stay without a writable volume. The worst run matches that figure, but its
volumes were not listed.

### Two fixes

A second set of hosts, slower than the first, had four-core metadata nodes and four load hosts. The volume servers started
80 ms apart, 1,024 uploads were in flight for each host, and the three builds alternated. Three hosts gave 65,600, 62,200
and 70,000 uploads/s with both fixes, on a different triple each time, and 65,400 without them.

| 12 hosts | Uploads/s | Efficiency | p99 |
|---|---|---|---|
| Commit 3cd30e1 | 164,800; 184,300; 167,900 | 63%, 70%, 64% | 158-230 ms |
| With [disjoint copysets](scheduling.md#gaps-found-by-reading-and-by-other-tests) | 241,500; 233,400; 243,600 | 92%, 88%, 92% | 78-123 ms |
| Also [preferring the smaller backlog](key-prefetch.md#slow-hosts) | 255,100; 246,200; 269,700 | 97%, 93%, 102% | 71-98 ms |

In all three runs of the old commit, the last three hosts to register were at 0 or 1% CPU.

At that depth the loop is partly bound by latency, which makes scaling easy, so one more run had 2,560 in flight for each
host. Three hosts then gave 83,000 uploads/s. Twelve gave 200,800 (60%) with the first fix alone and 314,600 (95%) with
both: the deeper the queue, the more of it an even spread puts on the slowest host.

That 95% did not repeat. At 32daac8, on other hosts, the deep loop gave 63 to 85% at 6 hosts and 78 to 88% at 12, while the
loop with 1,024 in flight gave 94 to 99%. In the bad runs the median was 40 to 47 ms and the p99 over 500 ms, so a minority
of the uploads held most of the queue. Candidates are a backlog that outlives its samples' 500 ms, hedged uploads, and the
changes to the key pool and the client's limiter since the earlier run. None was checked.

## What limits the metadata tier

No load that these hosts could generate saturated it. More than tripling the uploads added about a third to a node's CPU,
because commits share slots: the cost is per slot and per call, not per file.

For reads, the files were spread over all 600 servers (`--volume-size 1MiB`) and read uniformly, 20 for each upload:

| Load | Reads/s | Read p99 | Sync calls/s, all nodes | Read rounds/s per node | Cores per node | Volume hosts busy |
|---|---|---|---|---|---|---|
| Open loop | 120,000 | 57-62 ms | 53,800 | 420-550 | 1.4-1.6 | 53-78% |
| Closed loop | 181,500 | 87-91 ms | 50,800 | 450-560 | 1.5-1.6 | 61-80% |

Half as many reads again cost the metadata tier nothing. A server has one Sync call in flight, so their rate is the number
of servers divided by the latency of a call. The volume hosts set the limit. In the closed loop, uploads had a median of
350 to 960 ms against 35 ms for reads. The reference cluster's 800,000 reads/s were not reached.

### The slow uploads were the client's limiter

On 360 servers, with 4,096 operations in flight on each of four load hosts, a trace showed the limit for uploads at its
floor of 128 with 3,000 waiters, and the limit for reads at 3,858. The reads made the queue on the hosts, so sending fewer
uploads never lowered their latency, and the loop ran at the pace of 128 uploads. No assign waited for keys.

| Client | Upload p50 | Reads/s |
|---|---|---|
| Before | 2,025-2,236 ms | 117,500 |
| Without a limiter | 129-164 ms | 213,500 |
| One kind's limit stays above 0.7 times the other's calls in flight, two runs | 113-116 and 95-132 ms | 209,700 and 221,900 |

### Simulated load

`benchmarks/metadata` takes the place of the volume servers and moves no content, so 16 hosts can saturate the five nodes.
These had four cores each, of which the tunnels took about one. Each row is one closed loop of 10 s on an empty cluster.

| Servers | Ids per call | Calls in flight | Servers send Sync | Uploads/s | p99 of assign and commit | Sync calls/s | Sync p99 |
|---|---|---|---|---|---|---|---|
| 608 | 1 | 4,096 | No | 125,000 | 73 ms | | |
| 608 | 1 | 16,384 | No | 234,000 | 165 ms | | |
| 608 | 1 | 49,152 | No | 340,000 | 342 ms | | |
| 608 | 1 | 16,384 | Yes | 202,000 | 174 ms | 16,300 | 89 ms |
| 608 | 256 | 1,024 | No | 5,130,000 | 100 ms | | |
| 608 | 256 | 3,072 | No | 5,560,000 | 279 ms | | |
| 608 | 256 | 1,024 | Yes | 3,570,000 | 151 ms | 18,000 | 67 ms |
| 608 | | | Yes | | | 82,800 | 16 ms |
| 2,000 | | | Yes | | | 98,700 | 44 ms |
| 6,000 | | | Yes | | | 174,900 | 82 ms |
| 6,000 | 256 | 256 | Yes | 540,000 | 328 ms | 105,300 | 151 ms |

The hosts were 50 to 80% busy, and a node used 0.8 to 2.2 cores. With 256 ids per call, the largest item in its profile was
the signing of upload tokens, at 23%. With Sync calls alone, it was system calls, at 34%.

Three runs collapsed instead:

- **49,152 callers at once on a new cluster** got 12 ids/s. See [key-prefetch.md](key-prefetch.md#an-empty-pool-under-a-large-step).
- **6,000 servers that registered at once** had not finished after 18 s. A registration scanned all servers on the log's
  goroutine, which stalled for up to 3.9 s, and the callers hedged and retried. Spread over 8 s, they all succeeded.
  The scan has since been replaced by an index, but the simultaneous start was not repeated.
- **16,384 new HTTPS connections at once**, from a client that drops a connection after 500 ms, got 153 assigns/s. The nodes
  spent 62% of their CPU on handshakes, and calls on established connections took 670 ms. Not fixed. With 2,048 and 4,096
  connections, HTTPS assigns reached 44,000 and 53,000/s, limited by one host at 86 to 88% that this client favoured.

## One machine

`smalti dev --volume-servers 600 --disk-size 1GiB` on 32 cores that were shared with other work was ready in 2.0 to 5.6 s.
An idle server had 23 MiB resident (28 MiB at most), 17 open files and 0.3% of a core.

Idle metadata nodes were not idle: each heartbeat batch took a slot, skips in four other lanes, and an fsync on every node.

| Heartbeat batches | Fsyncs/s on one node, three runs | Cores of all five nodes |
|---|---|---|
| Every 20 ms, each node on its own | 380, 303, 395 | 2.16, 2.07, 2.30 |
| On a common 50 ms grid of the wall clock | 87, 76, 91 | 1.10, 1.12, 1.08 |

A batch also has a budget of replica statuses, and a heartbeat over it is committed without them. That was added to end a
report that never completed, but the cause was in the simulated servers. It stays as a bound on the wait of a heartbeat,
with no measured gain.

At commit cccfec8, on a machine that ran nothing else, the 600 servers took 40,000 uploads/s for 12 s with none failed
(`make compare ARGS=servers-600`). The p99 was 51 and 55 ms, and 1,291 ms in a run whose virtual cores waited two to four
times as long for their host. That was with 16 active volumes; the present rule uses 4 on one machine.
