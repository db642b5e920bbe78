# Metadata at 4 billion files

The current figures are in [docs/capacity.md](../docs/capacity.md). This is how they came about, and what is still missed.

## Loading

Uploading 4 billion files at 40,000/s takes 28 hours. The loader runs five real logs and proposes full bitmap words, in under
a minute. It leaves out the conflict keys of its billion deletes, which would have been 8 GB in each log.

## Storms

Single runs on a quiet machine, before and after one set of changes. The changes were not measured one by one.

| Storm | Before | After |
|---|---|---|
| Reconnect: assign p99 | 23 ms | 7 to 9 ms |
| Full report: all servers current | 25 s | 17 s |
| All restarted: assign p99, worst second | 1,019 ms; in another run 5 assigns failed | 365 ms, none failed |

- Volume lists were hedged after 5 ms, and a page takes longer than that, so all five nodes encoded each page. That was 57%
  of a node's CPU in a profile of the restart storm. They are now hedged after 500 ms.
- A request for a full report could be in the discarded response to a hedged heartbeat, and that node then waited a minute.
  It now repeats the request until a page arrives.
- A report no longer rewrites the bitmaps in the snapshot; see [per-file-commit.md](per-file-commit.md).

After a restart, 600 servers read 120,000 bitmaps a second. A tenth of that rate lowered the assign p99 of the following
seconds from about 50 ms to about 20, but makes the check of a restarted disk ten times as long. The rate stayed.

## Misses

**Full reports take 17 s, and the goal was 10.** The budget allows 245,000 statuses a second on three nodes, or under 4 s for
all. The likely cause: the simulated servers all return at the same instant and keep that phase, so only one 50 ms batch in
six has heartbeats. Nine pages on each of three nodes every 300 ms make 1,800 pages last 20 s. Real servers keep their own
phases through a partition. A random delay after a deferred report should close the gap, and was not tried.

**Assign p99 during full reports is 17 to 23 ms**, and the goal was twice the steady 8 ms. A status costs about 0.7 µs of
cache misses on the goroutine that also answers read rounds, and three nodes propose 4,096 each at the same instant.

**A stall of a few seconds** appeared in the 60 s run and in the headroom run, and a 63 ms commit p99 in an earlier run
just after every record had been rewritten. Runs of 15 s had hidden it. Five nodes that merge 1 GB on one disk explain slow
commits. They do not explain why assigns, which sync nothing, were as slow in the 60 s run; the load generator shares its
process with the simulated servers, and may have fallen behind. The next step is a run with a disk for each node, a
generator of its own, and the times of the merges in the output.

## Sparse keys

A fault run ended with 220 MB on disk for 40 MB of live files, over the limit of 4.5 times. The first suspect was a
compaction that was never granted, but every replica was under the threshold. A third of the space was indexes. Each restart
of a volume server discards the prefetched keys, so with a restart every few seconds only 5 to 10% of the keys of a 4 MiB
volume were used, and the index has 16 bytes for every key. The bound in [docs/maintenance.md](../docs/maintenance.md)
counts that.
