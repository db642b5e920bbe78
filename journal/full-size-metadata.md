# Metadata at 4 billion files

The final figures are in [capacity-runs.md](capacity-runs.md). This is how they came about. The volume servers
are simulated throughout. Every figure is a single run unless it says otherwise. "Shared" means 18 cores of a busy machine, with
the data on tmpfs; the other runs had 32 idle cores and a disk.

## Loading

Uploading 4 billion files at 40,000/s takes 28 hours. The loader runs five real logs and proposes full bitmap words, in under
a minute. It leaves out the conflict keys of its billion deletes, which would have been 8 GB in each log.

## The first storms

Before and after one set of changes. The changes were not measured one by one.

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

## Full reports

They took 17 s against a goal of 10, with an assign p99 of 17 to 23 ms against twice the steady 8.

**Duration.** The budget of 4,096 statuses per 50 ms allowed all reports in under 4 s, so it was not too small. The servers
returned at one instant and kept that phase, and five of six batches were empty. Spreading the phases in the test would have
hidden a weakness that real servers have after a common restart. A server whose statuses are deferred now draws its next
interval from 150 to 450 ms, with code that the simulated servers share.

**Latency.** Three nodes proposed 4,096 statuses at the same instant, and every node applied them on the goroutine that answers
read rounds. A node now keeps the backlog for up to 70 ms, and commits one page of 512 every 8 ms. The budget went down by a
fifth, and is used.

That fixed the duration but left the p99 at the limit. The guess was the collector, which marks for 45 ms every 5 to 10 s, or
100 ms on shared cores. An execution trace showed otherwise: the log's goroutine spent 19 ms of 8 s in mark assists, and
ran for 2 to 15 ms at a stretch throughout. In a profile it was busy for 6.1 s of 7:

| Work | Seconds | Change | Seconds after |
|---|---|---|---|
| Joining statuses | 1.41 | Load 64 entries, then their replicas, before locking any, so that the cache misses overlap | 0.56 |
| Filtering retired replicas | 0.70 | Done before the proposal, and repeated only if a replica was retired since | Off the goroutine |
| Copying snapshot chunks | 0.68 | On another goroutine. Both returning nodes had also chosen the same peer | Off the goroutine |
| Queueing volumes for the controller | 0.46 | A bitset for a map | Under 0.22 |
| All | 6.14 | | 3.68 |

The first change alone took `BenchmarkFullReport` from 787 / 802 / 1,021 ns per status to 431 / 451 / 494.

| Code | All current, s | Assign p99 in the first 10 s ÷ steady p99, ms | The same, shared |
|---|---|---|---|
| Before | 16.6 to 17.5 | 17 to 23 ÷ 8.0, over the whole storm | |
| Random phase, pages, paced snapshots | 8.4, 7.8 | 10.5, 11.1 ÷ 5.5 | 21.4 ÷ 7.4; 17.0 ÷ 7.6 |
| With the table above, and no scan in the capture | 7.8 to 8.3, ten storms | 6.9 to 9.2 ÷ 5.2 | 13.1 ÷ 6.7 |

The random phase and the pages were not measured apart. Not built: halving the page after a deferral, which would save the
decoding of the four in five pages that are deferred; and bitmaps outside the Go heap, which would remove only a third of the
objects to mark.

## The stall during snapshots

Two runs had stalled for three to four seconds, with a commit p99.9 of up to 429 ms. There were three candidate causes, and all were
removed together.

- **A delete rewrote 3.6 KB of bitmaps.** 2,000 deletes/s on random volumes made 7 MB/s of layers, so a merge of the whole
  1.1 GB was due every few minutes. A volume's last 63 tombstones now have their own record. By arithmetic that is about 140
  bytes per delete. A longer interval between snapshots would not have helped, since the deletes hit different volumes.
- **Merges ran at full speed** on all nodes at once. A job now sleeps in proportion to its work. A fixed rate was rejected,
  because it is wrong for either a slow or a fast disk. A paced merge takes tens of seconds, so it had to run beside later
  snapshots, or the log would have grown meanwhile. Pacing stops when a job falls behind.
- **Removing a large file blocks syncs.** Alone, unlinking five files of 500 MiB on ext4 with `discard` delayed another file's
  `fdatasync` by 96 ms in both of two runs. Truncating them in steps of 4 MiB gave 7 and 16 ms, against 9 and 13 ms without a
  removal.

A forced rewrite and merge of everything now gives a commit p99.9 of 9.1 ms against a steady 8.5. The first version of that
test changed each volume once, which left the new layers just smaller than the oldest and skipped the merge that it was meant
to measure. It now requires the merge. The old code was not run with it, and why assigns stalled too in one old run is unknown.

The slower merge broke `TestDownloadResumesAfterRestart`: a merge that ended during a download changed the manifest, and a
restarted receiver began again. The sender now repeats a manifest for as long as its index is current.

**Unexplained.** In two of four runs with a disk, commit p99.9 in the third measured second was 58 and 28 ms, while assigns were
unaffected. The first was attributed to the truncation of a file that an interrupted merge had left, which is now freed in steps.
The second came after that change. Both came about 10 s after five nodes had started on freshly written directories.

## Scans

An audit of everything that runs on the log's goroutine or under a lock that requests take found three costs that grew with the
state.

- **The change feed was quadratic in the unapplied deletes.** A node that catches up learns slots lane by lane and applies
  ordered commands last. Each tombstone shifted a sorted slice, and each volume change scanned all of them. The fault check
  found a restarted node that never became ready at 16,000 deletes/s. With trees, `TestCatchUpTakesLinearTime` (400,000
  deletes) went from 217 s to 1.6 s.
- **The capture of a snapshot visited every changed volume**, which after a full report is all of them. The list of changed
  volumes now is the capture, and is kept up to date as commands are applied.
- **A registration compared all servers.** 6,000 at once stalled the log for up to 3.9 s. Servers are now indexed by disk and
  address. The 6,000 were not run again.

What remains: a status call and `/metrics` visit the servers and the volumes with a job; the key pool and the controller visit
the writable volumes, on their own goroutines; the controller's sweep visits 256 volumes per round, or 4,096 after a restore; a
registration visits that server's volumes; and installing a snapshot sorts each server's volume ids, on a node that is not serving.

## Saturation

The first closed loops stopped at 9,600 callers with the nodes at two cores, and showed no limit. The CPU time of a process
cannot show one saturated goroutine, so the log now exports its busy time. At 285,000 uploads/s (shared), applying commits was
half of that time, and most of that was decoding, with an allocation for each of a command's five arrays. Merging the commit
calls of a batch into one command should raise the limit, and was not tried: it is already 12 times the peak load.

## Sparse keys

A fault run ended with 220 MB on disk for 40 MB of live files, over the limit of 4.5 times. The first hypothesis was a
compaction that was never granted, but every replica was under the threshold. A third of the space was indexes. Each restart
of a volume server discards the prefetched keys, so with a restart every few seconds only 5 to 10% of the keys of a 4 MiB
volume were used, and the index has 16 bytes for every key. The bound in [docs/maintenance.md](../docs/maintenance.md)
counts that.
