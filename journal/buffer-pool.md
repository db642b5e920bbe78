# One buffer pool, and the memory of a stream

## The problem

`TestLargeFileStreamsInBoundedMemory` failed once in CI: a volume server was 67.8 MiB above idle, and the limit is 64. On two idle cores it never
exceeded 33 MiB. Six copies of the test on the same two cores reproduced it.

| Cause | Size |
|---|---|
| A replica that had missed the end of the upload fetched the file in calls of 256 KiB, and each response was garbage | Fills `gc-headroom`, 32 MiB |
| Pooled buffers were live heap, so each byte of them let the collector accumulate another byte of garbage | Up to 30 MiB |
| Staging buffers were in a `sync.Pool`, which keeps one for each thread, and outside `memory-limit` | 4 MiB each |
| The ballast was zeroed if it started in reused pages, and only then given back | 58 to 60 MiB at a metadata node, in about one run of 30 |

The last is a second failure of the same test, at the process's start. `strings.Builder.Grow` allocates without zeroing.

## Options

| Option | |
|---|---|
| Everything in the heap, and remove the garbage | Any other garbage still doubles the transfers' memory |
| Everything outside the heap | A response that loses a hedge has no owner to release it, and would leak |
| **Counted buffers from 256 KiB outside the heap, and the rest inside** | A counted buffer had to be released anyway. An uncounted one may be dropped |

Only the last was built. One package now has the size classes of all three former pools. The buffers outside the heap are in one list for all
threads, so no more are resident than were in use at once. `rpc.Recycler` returns the responses of a fetch to the heap's classes.

The window of a stream is now bounded in bytes and trimmed when an extent is added. A coordinator holds at most 16 MiB of window, 4 MiB that
are arriving, 8.25 MiB that the last replica is writing, and a staging buffer: 33 MiB with the slack. The garbage of other work comes on top.

## Result

The peak of the worst volume server, in MiB above idle; 30 runs for each cell, on two cores. Before is `22f1d6b`.

| Median (range) | Before | After |
|---|---|---|
| The test alone | 26 (21–33) | 23 (19–31) |
| Six copies at once | 29 (23–87); 7 runs over 55, and 2 failed | 23 (19–38) |
| A replica is paused twice, and misses the end | 54 (50–59) | 34 (33–38) |

## Wrong guesses

- The first version of the new test showed 59 MiB after the change too. It polled `/metrics`, and the scrapes made 31 MiB of garbage.
- Idle buffers were first freed one by one. That splits a huge page, and direct I/O from small pages takes a request for each MiB. Slabs are now freed whole.
- `unix.Mmap` broke the Go client's build for Windows, which `make lint` now checks.

The race detector does not see memory outside the heap. So its builds overwrite a released buffer, and a second release always panics.

## When memory gets short

At 60% of the limit, every upload over 1 MiB began to stream. Among 2,000 slow uploads that can be over 2 GB within 2.5 s, on thousands of new connections.
With the data in tmpfs, fast clients stalled for 0.8 and 2.2 s at about that moment in two runs of three, reads included, and one slow transfer failed.
The length at which an extent ends now falls from 8 MiB at 55% to 1 MiB at 70%, so the longest photos go first, and only as many as are needed.
[Photo latency](photo-latency.md#slow-clients) has the later runs.

## Syncs

Each call of a sync in `storage` and `vfs.WriteFileAtomic`, and each mark that a file needs one, was removed in turn: 31 mutations. The tests of power loss, the journal and
compaction failed for 23 of them, twice by a timeout. Those include all on the path of an upload. Seven of the others run only when a disk is opened, and
`TestRecoveryReliesOnlyOnSyncedState` now fails for six. The last two repeat another sync: the checkpoint after a replay syncs the truncated log, and a journal that is
removed syncs logs that its reclaim has synced.

## The send queue

Pipelined repair made `TestLaggingReplicaKeepsMemoryBounded` fail in eight runs of eight: the source of the repair peaked at 66 to 122 MiB above idle, against 35 to 43 in release 0.3.0.
The first guess, a read window for each part in flight, was wrong: those took 6 MB. Up to 8 MiB of replies waited in one slice of the connection's send queue, whose growth allocated 100 MB, and the pool kept it at that size.
The queue is now a list of buffers that end at 512 KiB. Eight runs peaked at 34 to 48 MiB.
