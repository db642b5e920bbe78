# Where the time of an upload goes

**Size.** 600 volume servers, 5 metadata nodes and 40,000 uploads a second, which are the customer's numbers. **They all ran on one machine** with 32 AMD EPYC vCPUs and one virtual disk, because no cluster was available.
The files have 4 KiB instead of about 2 MB, the cluster starts empty, and there is no TLS and no fault. So the table says nothing about networks, hard disks or photos.

**Method.** `benchmarks/time_breakdown.py bin/smalti --servers 600 --rate 40000 --seconds 15`, with the Go client in an open loop, at `aa89524a`. A cell has three runs, in order.
The phases are the differences of the nodes' histograms, so a quantile is the upper bound of its bucket. The states are from `/proc/stat` and each thread's `schedstat`.

## The time and its limit

An upload needs two fsyncs in sequence: at two replicas at once, and then at a majority of the metadata nodes. We count the limit as twice the median `fdatasync` of 4 KiB on the idle disk, and the loopback as free.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Limit, ms | 0.26 | 0.36 | 0.28 |
| Typical upload (p50), ms | 7.6 | 8.0 | 8.1 |
| Slowest 1% (p99), ms | 189 | 254 | 19 |
| Slowest, ms | 274 | 332 | 34 |
| Failed or wrong, of 600,000 | 0 | 0 | 0 |

**The typical upload takes 22 to 29 times the limit.** Under this load the two fsyncs take 2.1 to 2.8 ms together, which is about a third of it.
Release 0.4.0, run alternately, had a p50 of 10.9, 7.7 and 7.9 ms, and a p99 of 36, 22 and 453 ms.

## Phases

Times are in ms. The last three columns rank the nodes by their mean: half of them are done by the first, 90% by the second, and all by the third. The long tail is the distance between the last two.

| Phase | Nodes that take part | p50 at most | p99 at most | Half of the nodes | 90% | The last |
|---|---|---|---|---|---|---|
| Barrier of an assign, which the client prefetches | 5 | 1, 1, 1 | 4, 4, 4 | 0.8, 0.8, 0.9 | 0.9, 0.8, 0.9 | 0.9, 0.8, 0.9 |
| Whole upload at its coordinator | 27, 24, 28 | 8, 8, 8 | 256, 256, 32 | 10.4, 11.5, 8.2 | 15.8, 70.8, 20.8 | 16.7, 84.6, 23.7 |
| Fsync of a volume's batch | 15 | 1.6, 1.6, 1.6 | 6.4, 51, 6.4 | 1.2, 1.6, 1.2 | 1.2, 6.5, 1.2 | 1.3, 6.5, 1.2 |
| Commit call of a batch | 15 | 4, 4, 4 | 16, 64, 8 | 3.2, 3.9, 3.2 | 3.3, 10.8, 3.3 | 3.3, 11.4, 3.4 |
| Commit in the log, within that call | 5 | 2, 4, 4 | 32, 64, 8 | 2.8, 3.2, 2.3 | 4.0, 4.1, 2.7 | 4.0, 4.1, 2.7 |
| Fsync of the log, within that commit | 5 | 1, 1, 1 | 4, 8, 4 | 0.9, 1.1, 1.0 | 0.9, 1.2, 1.0 | 0.9, 1.2, 1.0 |

A node counts for a phase with at least 20 samples. **Small files go to only about 15 of the 600 servers at a time,** so that they share fsyncs; the others only send heartbeats.

## What the machine did

| Share of all cores | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Computing, in user mode | 18% | 17% | 18% |
| In the kernel: system calls for sockets and files, and scheduling | 15% | 14% | 15% |
| Sending: soft interrupts, mostly the loopback | 4% | 4% | 4% |
| Idle, with a wait for the disk | 8% | 11% | 7% |
| Idle | 55% | 53% | 54% |
| Volume servers: seconds running; runnable without a core | 152; 153 | 150; 157 | 160; 165 |
| Metadata nodes: the same | 55; 49 | 53; 48 | 57; 51 |

In run 3, an upload at the first 90% of the coordinators took 7.4 ms. Of that, 1.2 ms is its batch's fsync and 3.2 ms its commit call.
The other 3 ms have no histogram. They include the waits for the batch before it, at the disk and at the log, and the call to the second replica.

## Why the last were last

| | The last 10% of the coordinators, against the others | Cause |
|---|---|---|
| Run 1 | 16.2 against 10.0 ms, with equal fsyncs and commits; 62,800 uploads each against 19,000 | More work |
| Run 2 | 77 against 19 ms; fsyncs of 6.4 against 1.4 ms, and commits of 10.1 against 3.5 ms | Slow fsyncs on the shared disk, at the volumes and at the log |
| Run 3 | 22 against 7.4 ms; 69 uploads each against 25,600, with slower fsyncs and commits | Not established. So few uploads suggest hedges, which arrive when the system is already slow |

## What stands in the way

The machine mostly waited: it was over half idle, while threads spent as long runnable as running. Each upload passes two batches in sequence, and waits for the one before it in each.
In run 2 the slowest 1% followed the one disk that all 605 processes share. No speed work was done on these figures.
