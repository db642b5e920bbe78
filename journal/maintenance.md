# Repair, scrub and compaction beside uploads

## The problem

Background work must finish with no coordinator, survive a crash at any point, and raise upload p99 by at most 50%.

## Design

The service has no durable state. It subtracts bitmaps: committed minus deleted, minus what is both stored and reported, is
what to repair. Catch-up, a move's copy and a rolled-back disk are the same case.

- **Two sightings before a fetch.** In an unsealed volume the third copy of a recent upload is usually still on its way, and a
  comparison at 2,500 uploads/s would fetch many of those a second time. A key is repaired only if two comparisons, at
  least 1.5 s apart, both lack it.
- **Abandoned uploads are discarded, not tombstoned.** A local tombstone would have been less code. But it would answer a late
  upload with 410, "deleted", where the client needs "sealed: assign a new id".
- **A repair holds its slot for 256 files at a time,** so a small catch-up does not wait for the copy of a whole volume.
- **Compaction copies without verifying.** A corrupt block keeps its failing checksum, and the file's other blocks stay readable.
  Dropping the file could destroy the last copy of them.

## Upload p99 beside each kind of work

`go test ./test/lifecycle -run '^$' -bench Beside -benchtime 1x`: 12 servers on one disk, 8,000 uploads/s of 4 KiB, 3 s before and
3 s during the work. Three runs on the machine of [group-commit.md](group-commit.md).

| Work | Its rate, all servers | p99 before, ms | p99 during, ms |
|---|---|---|---|
| Scrub, 8 MiB/s on each disk, of cached files | 77 to 88 MB/s | 10.8, 7.2, 8.2 | 9.6, 7.7, 7.5 |
| Repair of two rolled-back servers, 32 MiB/s each | 63 MB/s | 8.0, 7.8, 7.3 | 9.2, 7.8, 8.5 |
| Compaction, 32 MiB/s in batches of 1 MiB | 241 to 254 MB/s | 8.2, 8.7, 7.4 | 19.1, 19.1, 29.7 |

Scrub and repair are within the limit. Compaction was not: it raised p99 2.2 to 4 times. All twelve servers compact at once, on
one disk, and an upload to an open volume can share a batch with a MiB of moved files.

The default is now 12 MiB/s in batches of 256 KiB. Three runs of `BenchmarkUploadsBesideMaintenance/compaction` at commit fc6e4e6,
on an idle machine with 32 cores:

| Run | Its rate, all servers | p99 before, ms | p99 during, ms | Increase |
|---|---|---|---|---|
| 1 | 110 MB/s | 6.59 | 8.62 | 31% |
| 2 | 111 MB/s | 6.11 | 9.46 | 55% |
| 3 | 87 MB/s | 8.05 | 11.80 | 47% |

The median is within the limit of 50%, but one run of three is over it. The rate and the batch size changed together, so the gain
of each is unknown.

## The removal of old segments

Those 3 s ended before most compactions did. Over 10 s, which includes the removal of old segments, the same code raised p99 by
173%. The first guess was its 50 syncs a second on each server. A move needs no sync of its own, because its source stays until
the final checkpoint, so moves now only start writeback. That was not the cause. The file system is mounted with `discard`, and
unlinking a segment of 64 MiB stalls every sync on the device. On an idle machine with 32 cores:

| Variant | p99 before, ms | p99 during, ms | Increase |
|---|---|---|---|
| A sync for each batch, unlink at once | 5.19 | 14.14 | 173% |
| One sync, unlink at once | 6.86, 5.38 | 10.49, 13.32 | 53, 147% |
| One sync, truncate 4 MiB every 16 ms | 5.41, 5.73, 5.66 | 6.28, 6.79, 7.83 | 16, 19, 38% |

The product unlinks first and then truncates the open file, 1 MiB every 4 ms and one file at a time for each disk. No lock is held
meanwhile, a crash needs no cleanup, and erased replicas take the same path. A file with another hard link is not truncated.

## Final figures

Commit 574b9e0, three runs on an idle machine with 32 cores. The scrub now starts with a cold page cache, which is a harder case
than the one above.

| Work | Its rate, all servers | p99 before, ms | p99 during, ms | Increase |
|---|---|---|---|---|
| Compaction, 10 s | 86 to 106 MB/s | 9.25, 5.47, 5.60 | 9.32, 6.15, 6.74 | 1, 12, 20% |
| Repair, 3 s | 60 to 62 MB/s | 5.63, 5.27, 5.40 | 6.44, 6.08, 5.74 | 14, 15, 6% |
| Scrub, 3 s | 71 to 89 MB/s | 5.78, 5.40, 5.28 | 6.90, 10.34, 6.34 | 19, 91, 20% |

One scrub run is over the limit, and its cause is not known. The suspect is the kernel's readahead, which turns the paced reads of
twelve servers into bursts on one device. Reading without it is the next thing to try.

An earlier set of runs is unusable, because the virtual machine waited 10 to 38 s for its host's CPUs in each, against 0.2 s
above. Its p99 before and during the work was 14/9, 27/56 and 21/39 ms for compaction, 19/32, 5/6 and 21/18 for repair, and
19/43, 58/8 and 6/17 for the scrub.
