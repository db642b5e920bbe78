# Fewer seeks for a photo: prewritten blocks or a journal on flash

**Problem.** An append changes a file's length and extents, so its sync also commits the file system's log, elsewhere on the platter. On a hard disk that serves
reads too, each of those steps queues again. Only an overwrite of written blocks avoids that; `fallocate` does not. The goal was 1.5 seeks for a copy, a median of 35 ms and a p99 of 120 ms on default ext4.

## Method

`diskbench site` on [the modelled disk](../experiments/seek-disk/README.md) (5 ms a seek, 180 MiB/s): the storage engine alone, with 17 photos of 2.2 MB and 80 cold reads of 100 KiB a second,
both at random times, for 40 s. Flash is ext4 on a loop device in memory, so a real device adds its transfer time, about 1 to 5 ms. All options ran side by side, three times, on a machine with a load of over 100,
which lengthens the tails. Seeks are all of the disk's, less one for each read.

| | Seeks a photo | Disk busy, % | Photo p50, ms | Photo p99, ms | Read p50, ms |
|---|---|---|---|---|---|
| ext4 | 2.02, 2.14, 2.36 | 81–84 | 135, 163, 173 | 379, 492, 602 | 17–20 |
| XFS | 1.67, 1.68, 1.88 | 78–80 | 112, 137, 146 | 334, 422, 729 | 15–19 |
| ext4, direct I/O | 1.86, 1.94, 2.06 | 80–81 | 104, 113, 117 | 281, 352, 528 | 17–20 |
| The same, over zeros that are written 128 MiB ahead | 1.41, 1.58, 1.66 | 91–96 | 416, 485, 569 | 1,020, 1,696, 2,376 | 36–40 |
| The same, over zeros from before the run | 0.94, 0.95, 0.95 | 72 | 50, 53, 54 | 232, 336, 385 | 13–16 |
| **ext4, journal on flash** | 1.26, 1.31, 1.31 | 74–75 | 4, 7, 7 | 77, 115, 132 | 18–22 |
| XFS, journal on flash | 1.15, 1.16, 1.18 | 74 | 4, 6, 6 | 60, 63, 72 | 17–22 |

An earlier single run on XFS with the journal had a p99 of 257 ms. Evenly spaced photos had taken 3.3 seeks each on ext4, with a median of 83 ms. Random arrivals queue longer, and so share more commits.

## Prewritten blocks

These two rows are a model: the benchmark writes zeros ahead of the unchanged engine's appends.

**Writing them during the load makes everything worse.** It saves about 2 ms of seeks for each photo and adds 12 ms of transfer.

Zeros that were written earlier, as in a pool that is filled at night or recycled from compactions, reach the one seek. The median still misses the goal, because the photo's own
12 ms of transfer queue behind the reads. An hour of the peak needs 137 GB of pool on each disk; a photo host deletes too little to recycle that, and writing it doubles the disk's workload.
A file's length would also stop being the end of its log, on which recovery, the revocation of a failed append and the space accounting all rely.

## The journal on flash

The disk's ring journal for small files already had the replay, the writeback and the fallback. It now takes a layout: on another device it has 128 MiB, and takes photos.
It needs hardware, so it cannot be the default, and **without flash the goal is missed.**

**Wear.** Twelve disks at the peak write 460 MB/s to it. A day at a third of that rate is 13 TB, or 1.7 writes of a 7.68 TB drive; a day at the full rate is 5.2.

**Its loss.** The first idea was to treat a missing ring like an empty one, since other replicas have the files. But an unmounted device would then silently cost
each recent file one of its two promised copies. If the device came back, its frames would be replayed over ranges that the log had reused. So:

- The disk's `journal` file is a link to the ring, and a disk with a link does not open without it. That needs no new state: retention, orphaning and the wait for deleted content see a journal file as before.
- Each ring has a random name, so no frame outlives the recovery that consumed it.
- A failed or stalled write of a frame syncs the logs instead, and closes the ring. The frame may be replayed or not; the log has the same bytes.
  So the device's failure alone loses nothing, and only a crash within about a second of it, or before the next start, needs an operator.

A first version kept a failed ring for as long as the disk was busy, so that a crash hours later would still have needed the dead device.

**Other costs.** A photo is copied twice more, into the page cache and into the frame, and copies that would have bypassed the cache now pass through it.
Videos are unchanged: their extents are synced on the disk. The size of the writeback, 4 MiB, was not tuned; larger pieces would save seeks and delay reads.
