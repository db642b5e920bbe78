# 600 volume servers, on one machine and on many

## Setup of the separate machines

Virtual machines whose traffic passes through user-space tunnels, with a round trip of 3 ms or more. The tunnels use about
one core of a loaded host, and processor speeds differ between hosts. TLS and tokens were on.

| Role | Hosts | Cores each | Processes on each |
|---|---|---|---|
| Metadata | 5 | 8 | one node, `--volume-size 256MiB` |
| Volume | 20 | 4 | 30 servers, `--disk-size 2GiB --threads 2` |
| Load | 3 | 8 | one `smalti bench` |

Unless a section says otherwise, the figures are from commit 32a7937.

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
volumes were not listed. Weighting volumes by their latency would address the first cause, and was not built.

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
350 to 960 ms against 35 ms for reads; the client's limit on calls in flight is the likely queue, but that was not checked.
The customer's 800,000 reads/s were not reached.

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
