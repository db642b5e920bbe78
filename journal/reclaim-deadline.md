# A deadline for the bytes of deleted files

## The problem

A replica was compacted at 25% garbage, so the photos of a deleted account, a file or two in each of thousands of volumes, stayed forever. `admin compact` erased them,
but only on command, and by rewriting nearly every replica at once. No status told how old the oldest remaining delete was.

## Where the age lives

| Option | |
|---|---|
| A delete time for each volume in the log | Not built. A rebuild loses it, and the log does not know where retired replicas, displaced copies and replaced shards are |
| A time in each tombstone | Not built. A server that was down learns of a delete late, so it would understate the age |
| **For each item of a disk, the last time at which it provably had no deleted bytes** | Chosen. It needs no delete times. Silence leaves it as it is, so an absent disk becomes overdue without a special case |

The status is the minimum over all disks. It never says "all erased", only "erased up to". The cost: an absent disk is overdue even if nothing was deleted, and padding counts as garbage once.

A first version recorded whatever the majority's clocks gave. With three of five nodes answering and one of them a year behind, the earliest bound is a year old, and every clean replica looks overdue. Inspections now need precise bounds.

## Bytes that arrive after a report

A time that is derived from "no garbage now" is wrong for bytes that are still on their way. The first version knew that only of repairs. A shard that was moved, rebuilt or encoded with an
already deleted file got the time of its new disk's last inspection. If that disk was the last to erase the stripe, the status passed the delete. `test/fencing/erasure_time_test.go` shows it for a move and for an encoding,
with a reader's lease on the last shard. It is the problem of global virtual time: a minimum over all processes misses a message in transit.

| Option | |
|---|---|
| Start the shard's entry at the stripe's begin time | Not enough: the metadata has the disk's previous report until the next inspection, up to an hour. An old stripe would also make its disk overdue after each rebuild |
| Lower the disk's time to the cluster's minimum | Right, but under steady moves some disk always has that minimum, so it never advances |
| Keep a time for each stripe in the metadata | Not built. A rebuild loses it, and it must outlast the stripe on every disk that ever had a shard |
| **Copy the stripe's time with the shard. Sync it in the ledger, and wait for a heartbeat with it, before the first block** | Chosen. The sources are read later, so they cannot have reported the erasure before. It costs each shard a synced ledger and a heartbeat |

"This stripe has no file that was deleted before T" is a fact that never changes, so any member's time will do, and the response with the descriptor carries it. An encoder reads the clock before it lists the live files.

A search for the same kind found these:

| Bytes without evidence | Now |
|---|---|
| A streamed upload whose id is deleted meanwhile: its extents counted as needed space | Uploads and repairs register their keys in the store, also in a retired one, and a deleted key holds its time |
| A quarantined copy that a retired replica leaves | It is listed after the replicas are inspected, and starts at the disk's oldest time |
| A small discarded file in a retired replica, after a restart: the space reserved for 100 tombstones that only the index had hid it, so the status claimed its erasure | A closed store with tombstones counts as garbage until this process has compacted it |
| A report from before a disk was reopened, or its server registered again | It gives the age, and claims nothing |
| A metadata node that lags may have the source's report without the target's | `smalti status` claims no time unless its node is current |
| A removed disk left the minimum, with a warning in a log | It stays in the replicated state until it returns, or an operator confirms its wipe. A drained disk too: the last report is not ordered with the removal, and the runbook wipes it anyway |
| A disk without any report had no age, so it never became overdue | The log records when it was first found silent. A timer in memory would restart with each metadata node |

The simulator had compared only the cluster's minimum with the disks, and only after the faults. The minimum hides a wrong time unless that disk is also the last, so it now checks each server's own time, during the faults.

## Pacing

A rule such as "compact at 3/4 of the deadline" makes every replica due in the same hour after one account's deletion. Each replica instead has a phase from a hash, in a period of 3/4 of the deadline.
The requests travel in heartbeats, so the scheduler's limits and the pause apply, and the replicated state has no new field.

## Hole punching against compaction

`diskbench reclaim` on [a device that seeks](../experiments/seek-disk), 5 ms and 180 MiB/s, with a cold cache: the device's busy time for each delete, as the range of three runs. The model's counters do not depend on the
machine's load, which was 90 to 135 on 32 cores. Photos are 384 files of 0.2 to 8 MB; thumbnails 1,600 of 10 to 200 KB.

| Milliseconds for each delete | Photos, XFS | Photos, ext4 | Thumbnails, XFS | Thumbnails, ext4 |
|---|---|---|---|---|
| Compaction at 25% garbage | 93–99 | 93–99 | 3.6–4.0 | 3.8–3.9 |
| The first punch, at 1%, which checks all gaps | 77–79 | 84–92 | 35–37 | 38–42 |
| Later punches, after each delete | 41–42 | 61–62 | 33–35 | 51 |
| A batch of 7% | 18–20 | 20–22 | 13 ¹ | 12–13 ¹ |
| A batch of 15% | 17 | 17–18 | 12–13 ¹ | 11 ¹ |

¹ From a prototype without the cost rule below, which refuses these batches.

A punch costs about four seeks, whatever the file's size: each end of a record shares a page with a live one, which is read and written. A compaction costs 31 ms for each live photo, and 1.3 ms for each live thumbnail.

Scaled to 7,200 disks with 4 billion photos in three replicas. These are arithmetic, not runs:

| Share of a disk's time | 2,000 deletes/s | 20 deletes/s |
|---|---|---|
| Compaction: at 25% garbage, or once in 22.5 days | 8% | 2.7% |
| A punch after each delete | 3.4–5.2% | 0.05% |
| **A punch at each hourly inspection**, of about 24 deletes for each replica at the higher rate | **1.5–1.9%** | 0.05%, after the first punch |

The guess was that the deadline is what costs at 2,000 deletes/s. It is not: the threshold is reached in six days, before any deadline. So punching gains there only because it also starts early, at 5% garbage in a large replica, and keeps the threshold from being reached.

Neither wins everywhere, so each replica takes the cheaper: a gap counts as 1 MiB of copying. Photos are punched, and thumbnails only up to about 5% at a time. Writable replicas are always compacted, and shards are never punched, since that would invalidate their parity.

What the punch needed beyond the existing one for full disks:

- That one frees whole pages only, and so left both ends of every file, and all of a small one.
- Punching the records of deleted keys is not enough. A hedged upload or a repair leaves a second record that no entry names. So the first pass of a process zeroes every gap between live records,
  and later passes are incremental only while nothing but tombstones has been written.
- The file cache skips the sync of a file without writes, so the first version lost its holes in a power loss, after it had reported them. The crash test found that.
- On XFS, blocks allocated ahead of a file's end hide some freed space from the garbage count: the prototype's replica showed 17% garbage with 25% punched, and that on ext4 0.1%. Such a replica is compacted sooner than it needs to be.

## Retired replicas that stayed

After overlapping faults with moves and drains, 24 segments of retired replicas remained, and the status reported no problem. Those disks are gone, so this is from the code and a reproduction.
A server that is killed during an upload has a copy without a commit. That may be a saved file, so its replica keeps it after its retirement, with no log line. The status counted only the bytes, as left from failed uploads.
`TestStatusCountsARetiredReplicaUntilItsUncommittedFileIsDeleted` reproduces that. A replica also stays while its comparison fails, which only the server's log showed, and as evidence for a rebuild.

Keeping them is right. But one whose comparison kept failing also kept its deleted files, because they were discarded only after the comparison. The status now counts retired replicas, and the deadline applies to their deleted files.
