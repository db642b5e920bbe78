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

## Figures at commit 574b9e0

Three runs on an idle machine with 32 cores. The scrub now starts with a cold page cache, which is a harder case
than the one above.

| Work | Its rate, all servers | p99 before, ms | p99 during, ms | Increase |
|---|---|---|---|---|
| Compaction, 10 s | 86 to 106 MB/s | 9.25, 5.47, 5.60 | 9.32, 6.15, 6.74 | 1, 12, 20% |
| Repair, 3 s | 60 to 62 MB/s | 5.63, 5.27, 5.40 | 6.44, 6.08, 5.74 | 14, 15, 6% |
| Scrub, 3 s | 71 to 89 MB/s | 5.78, 5.40, 5.28 | 6.90, 10.34, 6.34 | 19, 91, 20% |

One scrub run is over the limit. The next section has the cause.

An earlier set of runs is unusable, because the virtual machine waited 10 to 38 s for its host's CPUs in each, against 0.2 s
above. Its p99 before and during the work was 14/9, 27/56 and 21/39 ms for compaction, 19/32, 5/6 and 21/18 for repair, and
19/43, 58/8 and 6/17 for the scrub.

## The scrub and readahead

The scrub used the reader that serves requests, and throttled the bytes that it got. The device's counters, sampled every 100 ms,
showed what the kernel made of that with `read_ahead_kb` at 8,192: requests of up to 4 MiB, and between 0 and 37 MB in one
interval. Over the measured seconds the device read twice the bytes that the scrub had verified. The limit bounded the
verification and not the I/O.

The benchmark had a fault too. Its baseline ran beside a scrub of cached files (26 MB/s in one run). That was nearly free, but
would have hidden the cost of a scrub that always reads the device. The baseline now has no scrub, and the servers restart to turn
it on. A control phase has the same restart and cold cache without a scrub.

| Option | Result |
|---|---|
| `FADV_RANDOM` on a second descriptor | Not built. It stops the bursts, but still misses corruption under cached pages, and fills the cache with cold data |
| `FADV_DONTNEED` around each read | Not built. It evicts the pages of popular files |
| `O_DIRECT`, one read for each file | Not built. Small files would take up to 700 reads a second on each disk |
| `O_DIRECT`, 4,096 files at a time in log order, neighbors in one read of at most 260 KiB | Chosen. The throttle counts the bytes of each read before it is issued |

Commits 0cfc13d and 3420461, alternately on an idle machine with 32 cores, both with the new benchmark:

| Scrub | Mean read, KiB | Read from the device, MiB | p99 before, ms | Control, ms | During, ms | Increase |
|---|---|---|---|---|---|---|
| Through the cache | 790, 884, 1,039 | 647, 740, 721 | 6.44, 6.90, 5.75 | 6.44, 6.20, 6.43 | 8.55, 8.50, 7.74 | 33, 23, 35% |
| Direct | 194, 192, 195 | 305, 369, 318 | 6.52, 6.04, 6.48 | 5.78, 6.34, 6.01 | 7.24, 6.34, 6.22 | 11, 5, -4% |

The scrub's rate was 77 to 94 MB/s in all six. The control differs from the baseline by -11 to 12%, so that is the noise, and it
does not explain 91%. That run did not recur on the idle machine. On a machine whose disk other jobs used, the old scrub gave 59, 221
and 393%, and the new one 96 and 11%. There the control alone gave 38 and 51%, so those runs are only an indication.
One more run on the idle machine, at commit ff1ff8b, gave 5.38 ms before and 5.70 ms during the scrub, or 6%.

A direct read holds the inode's lock in shared mode, so an append to the same open volume waits for it. The figures include that.
They are from a virtual SSD; a rotating disk was not measured.

`TestScrubReadsTheDeviceAndLeavesThePageCacheUnchanged` checks the process's count of device reads, and `mincore` of a cached and
an uncached file.

## A count of appends is not a count of repairs

`TestCorruptCopiesAreRepaired` waited for three appends, and once paused the peers before the third repair. The guess was that a
file had been fetched twice. It had not: each of 24 runs fetched exactly three files. The repair of the 5 MiB file makes half of the
replica garbage, and the compaction's moves count as appends. The count was 3 to 5 within about a second, nine seconds before the
scrub. So the wait had only ever depended on the scrub's own counters. It now counts fetches, and keeps the check for the intact bytes.

## The loss hint of a compaction

A compaction that cannot read a record's header drops the key, and leaves a hint that starts a repair. The hint was first set when the
batch was staged. A repair that started before the batch was published still saw the key, and spent the hint.
`TestLossHintFollowsTheRemovalOfTheKey` takes the hint inside the batch's write. With the old order it fails 20 times of 20.

## A drain within one server

A disk drain has no target in a cluster of three servers. It used to wait three minutes, and then report a lack of free space.

| Option | Why not |
|---|---|
| Two open replicas of a volume on one server | Requests, copies and the read cache address a replica by server and volume, and the state machine enforces one for each server |
| The server closes the source and opens the target | The metadata would count a closed replica as available, and a file whose other copies are corrupt could be neither read nor copied |
| The drain retires the disk by itself | Every volume of the disk would have two copies, which an operator should decide |

The drain now fails at once with the cause. The runbook has the operator restart the server without the disk, which is the tested
path of a wiped disk. `TestDiskOfOneOfThreeServersIsRemoved` runs both on real processes.

## Failover scenarios at full size

The tests of `make test-failover` other than the two with 600 servers, at commit ff1ff8b on a machine with 32 cores. Two runs of the
partition ran beside one of the others, at about 50 uploads/s each. All passed.

| Scenario | Longest commit, ms | Longest read, ms |
|---|---|---|
| Kill of the only node that was not restarted | 38 | 56 |
| A metadata node and a volume server die together | 10 | 39 |
| One and then two nodes isolated for 60 s | 232, 18 | 52, 50 |
| 20 restarts of every process | 28 | 10 |
| The highest volume is offline | 10 | 10 |

The start of a majority and the two full disks check only answers. An earlier run of each at commit ec979b8 passed too. Its
partition shared 8 cores with builds, and had a commit of 804 ms in its last 14 s, which include the second heal; the cause is not known.

## The collector's ballast was sometimes resident

The test of ten million files failed with 5.8 resident bytes a file, against the limit of 4, and a live heap of 1.08. We suspected the new
scrub. But the extra memory was there from the first second, and was exactly `--gc-headroom`: Go zeroes a large allocation whose first pages have
been used before. It happened in 2 of 12 starts with the new scrub, and 1 of 12 without. The node now returns the ballast's pages to the system.
