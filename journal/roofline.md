# The roofline of an upload

For 40,000 uploads/s of 4.6 KB on average, with 48 volume servers, 5 metadata nodes and the load generator on one machine
with 32 virtual CPUs and one disk. The unit costs are measured in `group-commit.md`, `wake-up-cost.md` and `rpc.md`.

| Resource | Needed | Limit | Share |
|---|---|---|---|
| Disk bandwidth | 3 copies: 550 MB/s, and as much again for what passes through the journal | 2.3 GB/s | 24 to 48% |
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
connection. It would remove the second and third wake-up of each message, and is the largest gain that we can see.

## A wrong guess: the spikes were the load generator's

At the mixed peak, p99.9 rose from 22 ms to 75 to 170 ms for one step of 250 ms, about every 4 s. We suspected snapshots
and checkpoints. The interval grew during a run, and the generator's GC trace showed marks of 40 to 90 ms at such
intervals. With its collector off, the no-fault p99.9 went from 71 to 116 ms down to 28 to 54 (not alternating runs). A spike of 208 ms after
one heal in three remains unexplained, as does one of 399 ms with the collector on.
