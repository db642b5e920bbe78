# The roofline of an upload

For 40,000 uploads/s of 4.6 KB on average, with 48 volume servers, 5 metadata nodes and the load generator on one machine
with 32 virtual CPUs and one disk. The unit costs are measured in `group-commit.md`, `wake-up-cost.md` and `rpc.md`.

| Resource | Needed | Limit | Share |
|---|---|---|---|
| Disk bandwidth | 3 copies: 550 MB/s, and as much again for what passes through the journal | 2.3 GB/s; [500 MB/s](sustained-writes.md) after 13 GB or more of new blocks | 24 to 48% of the first |
| Syncs, unbatched | 3 for the copies and 5 for the log: 320,000/s | 16,000 appends or 36,000 overwrites a second | Batches of at least 10 to 20 |
| Checksums | CRC-32C and XXH3 over 550 MB/s | over 20 GB/s a core | Nothing |
| Messages, unbatched | assign 2, its read round 8, put 2, replication 4, commit 2, Accept 12, its read round 8: 1.5 million/s | 30 to 150 µs of CPU for a write and the wake-up that it causes | 45 cores or more: batches of at least 3 to 5 |
| Round trips in sequence | assign 2, put 1, replication 1, commit 2 | 0.1 ms each, unloaded | 0.6 ms |
| Syncs in sequence | 2: the copies, then the log | 0.1 to 0.3 ms each unloaded; 2.8 ms and more in a queue of 48 | 1 to 6 ms |

So the disk allows the rate with a median of 4 to 7 ms, and the CPU allows it only if requests share their messages. The
same number of reads adds 80,000 messages a second that cannot be shared, because they go to many servers, and a `Sync`
call with its read round for each small batch of them.

## What stops us

Wake-ups. In a profile of the whole machine at the mixed peak, the servers' time was 65% in system calls and 7% in
allocation; socket writes were 17%, the Go scheduler 16%, futexes 14% (mostly inside the scheduler), the runtime's
monitor thread 8%, and `fdatasync` 5%. No function of ours reached 1%. Each loop starts its next batch as soon as the
last one ends, so the cluster uses whatever CPU is free, and latency is then time in the run queue.

| Design tried | Result | Entry |
|---|---|---|
| Fewer active volumes on a shared host | Halved the median at the peak. Kept. | `key-prefetch.md` |
| A journal for each disk | A quarter of the append latency with 4 active volumes on a disk. Kept. | `group-commit.md` |
| A leaner HTTP server | 22 to 41% more requests. Kept. | `http-server.md` |
| Timer slack | 12 to 16% less CPU for reads. Kept. | `timer-slack.md` |
| Pacing of `Sync` calls, commits, syncs and skips | Nothing, or latency for little CPU | `read-barrier.md`, `wake-up-cost.md` |
| Raw socket calls; one thread a process | Nothing; 20% less CPU at a higher latency | `rpc.md` |
| Read leases | 1.9 times the reads, but unsafe when a clock stops | `read-barrier.md` |
| `O_DIRECT` for large files | No faster, and first reads are cold | `direct-io.md` |

Not tried: one event loop for each process on `epoll` or `io_uring`, in place of a reader and a writer goroutine for each
connection. It would remove the second and third wake-up of each message, and was the largest gain that we could see then.

## A wrong guess: the spikes were the load generator's

At the mixed peak, p99.9 rose from 22 ms to 75 to 170 ms for one step of 250 ms, about every 4 s. We suspected snapshots
and checkpoints. The interval grew during a run, and the generator's GC trace showed marks of 40 to 90 ms at such
intervals. With its collector off, the no-fault p99.9 went from 71 to 116 ms down to 28 to 54 (not alternating runs). A spike of 208 ms after
one heal in three remains unexplained, as does one of 399 ms with the collector on.

## The second attempt at the tail

Stage means at the mixed peak, from the nodes' histograms on an idle machine, before these changes: an upload took 14 ms, of which
4.5 were outside the volume server (the assign, and the generator), 5.6 the copies and 4.6 the commit. The machine carried about
270,000 messages a second on 23 cores, and 100,000 of them were read rounds. With uploads alone, 20 cores were idle and the
median was still 9 ms: the disk's one queue took 28,000 requests a second at 0.36 ms each, and a synced append is three in sequence.

In a profile of all processes at 36% of that load, socket writes were 13%, the scheduler with its futexes and `epoll` 20%, allocation 8%,
syncs 4%, and the handlers' own code 38%, with no function of ours near 1%. One thread a process, which removes most wake-ups,
saved a third of the CPU and nearly tripled the latency. We took that as the bound on what an event loop could gain, and did not build one.

Three alternating runs of 7 s at the mixed peak, with a metadata node killed at 5 s, on a second idle 32-core machine. Upload latency in ms:

| | p50 | p99 | p99.9 in the second from the kill |
|---|---|---|---|
| Default | 12.9 / 9.3 / 10.7 | 64 / 20 / 44 | 37 / 21 / 33 |
| The Go client does not prefetch ids | 150 / 14.2 / 18.3 | 688 / 27 / 41 | 56 / 31 / 50 |
| Request payloads are not recycled | 10.2 / 8.1 / 10.0 | 42 / 18 / 23 | 23 / 22 / 22 |

Prefetching takes a third off the median. **Recycling was a wrong guess for latency:** it cuts the servers' collections from 27 to 12
a second, and the runs without it were no slower; they were slightly faster. The default ran first in each round, which may have cost it.

| Also tried, in single runs | Result |
|---|---|
| Runs of 16 ids for a volume, not 64 | Smaller batches went through the journal: 920 MB/s instead of 720, and a median 1 ms higher |
| 2 or 3 threads a metadata node, not 7; 3 a volume server, not 2 | Up to 2.7 cores less for the metadata nodes, and a p99 of 14 to 23 ms. Too noisy to change the default |
| Timer slack of 50 or 200 µs | 2 to 4 more cores, and no lower latency |
| Two commit calls in flight, not four | Nothing |
| The hedge delay follows only winning attempts | Kept on reasoning, with no measured gain of its own |

The generator was part of the tail. Its catalog held a pointer for each file, and up to 16,384 idle workers kept their stacks, so a
collection took 40 to 90 ms; it now takes 10 to 16 and is rarer. Over HTTP, every delayed request dialed, and the run never recovered.

The no-fault p99 is now 18 to 28 ms against the goal of 15. The median of 7 ms is two syncs in sequence, each after the wait for the
one before it. Single seconds reach a p99 of 12 to 15 ms; what raises the others is in [upload-tail.md](upload-tail.md).

### Runs of 20 s are slower than runs of 4 s

4 KiB uploads through the Go client fall from 130,000/s to 71,000 to 104,000, with stalls of 45 to 58 ms. Plain synced appends fall
from 2.3 to 1.4 GB/s and stall too, so we suspected that the virtual disk has a burst allowance. [sustained-writes.md](sustained-writes.md) has the profile.

## The trade-offs under a fault

The same series of runs, with the same kill. No request failed. Upload latency in ms:

| Design | Load | p50 | p99.9 in the second from the kill |
|---|---|---|---|
| Default | Mixed peak | 12.9 / 9.3 / 10.7 | 37 / 21 / 33 |
| Read leases | Mixed peak | 9.8 / 7.7 / 9.2 | 32 / 17 / 20 |
| No journal | Mixed peak | 8.9 / 9.9 / 9.8 | 23 / 30 / 24 |
| The built-in HTTP server | 20,000 uploads/s over HTTP | 7.9 / 7.7 / 8.0 | 31 / 32 / 32 |
| `net/http` | The same | 8.4 / 8.5 / 8.3 | 37 / 37 / 72 |
| The Go client with frames | 20,000 uploads/s | 5.7 / 5.0 / 5.1 | 10 / 9 / 9 |
| The Go client with HTTP | The same | 5.6 / 5.8 / 5.8 | 29 / 27 / 37 |
| Buffered large files | 300 uploads/s of 1 MiB | 12.6 / 13.3 / 12.4 | 26 / 40 / 34 |
| `O_DIRECT` | The same | 26 / 447 / 384 | 119 / 823 / 1,180 |

The defaults stay. Leases are faster and unsafe. The journal gains nothing here, with one active replica on a disk, as
[group-commit.md](group-commit.md) predicts; it is there for disks with several.

## The CPU of a 4 KiB upload over HTTP

The goal was 140 µs, from 226. **It is missed.** A profile of all servers at 220 µs, with 2,048 in flight and the data in memory:

| Part | µs |
|---|---|
| System calls of the two HTTP exchanges | 47 |
| System calls that store three copies | 16 |
| System calls of replication and the log | 22 |
| The Go scheduler and its monitor thread | 27 |
| Allocation | 15 |
| The rest; no function of ours has 2% | 93 |

With free user code, the system calls and the scheduler would still take 112 µs. HTTP/1.1 forces a read, a write and a wake-up of the client for each request, and an upload is two requests.

The payloads of `Replicate` were half of the bytes that a volume server allocated, and are now recycled. Sixteen virtual machines of 8 cores each ran the three builds, in rotating order,
with 12 volume servers on disk. Median server CPU in µs, and its range over the machines:

| In flight | 0.1.0 | With admission | With recycled payloads too |
|---|---|---|---|
| 2,048 | 237 (161 to 377) | 242 (178 to 396) | 226 (169 to 362) |
| 512 | 332 (255 to 537) | 310 (232 to 553) | 304 (250 to 496) |

Not built: an assign without its read round would save about a quarter of the metadata nodes' part, but a minority must refuse assigns. Skipping the read that finds nothing after
each response would save about 3 µs, but Go's poller then loses events.

### The mixed peak over HTTP on one machine

**Missed too.** On an idle 32-core machine at `578a9c2`, three runs with 8 threads for the generator, the upload p50 was 1.9 to 8.3 s with 48 servers and 1.4 to 3.9 s with 600. The servers used 18 cores, so the
generator may have been the limit. Letting all replicas on a shared host coordinate made it no better (2.5 to 3.9 s), and was dropped.

With 600 servers and volumes of 1 MiB, half that rate collapses. The load then reaches every process, and nothing is batched: at 10,000 uploads/s on 16 busy cores, an upload and its read cost the volume servers 1.3 ms, a third
of it in the Go scheduler. Twice that rate needs about 26 cores for them alone.
