# One commit cycle for each disk

## The problem and the limit

A hard disk is modelled as 200 operations/s and 180 MiB/s. Twelve of them, with three copies, take 755 MB/s of uploads. A synced append costs about
four operations: the data, an extent block, the inode or the journal, and a flush. So a disk has 50 syncs a second, and each must carry 3.8 MB to reach its bandwidth.
In 0.1.0 each replica synced by itself, and a photo needed two syncs.

## Options

| Option | Seeks for a sync, with `k` volumes waiting | |
|---|---|---|
| Each replica syncs by itself | `k` for the data, and up to `2k` for the file system's journal | Measured |
| **Write all, then sync all at once** | `k` + 2 | Chosen |
| One append stream for the disk | 1 + 2 | Not built |

One stream is as fast as one active volume, so the rows with one volume below are also its figures. Assigns already keep one volume active on each disk where they can. With one stream,
erasing, moving or compacting a replica would rewrite the files of others, and reading a replica for a repair would seek.

`go run ./test/diskbench append --disks 1` on [a device that seeks](../experiments/seek-disk), whose limit is 189 MB/s. Medians of three runs
of 4 s, in MB/s on ext4 / XFS. The machine was busy, so they are exploratory; the worst run was at most 10% below its median.

| Sizes, in flight | Volumes | 0.1.0 | One record, own syncs | One record, cycle |
|---|---|---|---|---|
| 220 KB to 8 MB, 36 | 1 | 111 / 99 | 164 / 166 | 165 / 167 |
| | 4 | 82 / 84 | 137 / 158 | 152 / 162 |
| 400 KiB, 96 | 1 | 93 / 66 | 156 / 164 | 155 / 164 |
| | 4 | 48 / 48 | 120 / 141 | 144 / 150 |
| 64 KiB, 96 | 1 | 89 / 102 | 98 / 115 | 94 / 111 |
| | 4 | 45 / 65 | 52 / 62 | 76 / 91 |

So with four volumes, one stream would gain another 3 to 9% for photos, and 23% for thumbnails. The cycle raised the p99 of saturated photos in four volumes by up to a
fifth, because all wait for the longest write. It costs 4% with thumbnails in one volume, probably through the pacing below.

Device operations for each copy of a photo on the same device, in one volume. The device splits requests at about 1 MiB.

| Writes + flushes (seeks) | 0.1.0, ext4 | Now, ext4 | 0.1.0, XFS | Now, XFS |
|---|---|---|---|---|
| 17 a second | 7.3 + 3.9 (6.2) | 4.7 + 2.0 (3.3) | 5.7 + 3.9 (4.2) | 4.2 + 2.0 (2.2) |
| Saturated | 3.0 + 0.36 (1.7) | 2.0 + 0.13 (0.5) | 3.3 + 1.0 (2.1) | 1.9 + 0.13 (0.5) |

## On separate machines

12 volume servers of 4 cores with capped disks (ext4 without a journal), 5 metadata nodes, and 6 hosts that run `smalti bench --protocol http`.
Three alternating runs of 10 s. Smalti had TLS and SeaweedFS did not. SeaweedFS syncs one copy, and its disks took only about 40% of its photos' bytes during a run.
The network is tunnelled, and the machines' speeds differ.

| Sizes, in flight | Smalti | Share of 755 MB/s | 0.1.0 | SeaweedFS |
|---|---|---|---|---|
| 220 KB to 8 MB, 144 | 717; 733; 702 MB/s | 95% | 350; 490; 476 | 454; 542; 527 |
| 400 KiB, 384 | 730; 747; 739 | 98% | 224; 250; 256 | 352; 402; 466 |
| 64 KiB, 384 | 391; 429; 347 | 52% | 251; 265; 262 | 98; 133; 162 |
| Photos at 66/s: median of the hosts' p99 | 187; 170; 179 ms | | 207; 151; 140 | 625; 533; 680 |
| Saturated photos: CPU for a MiB | 14.5; 14.0; 14.6 ms | | 22.4; 19.3; 16.7 | 25.1; 20.6; 19.4 |

Single runs: a mix of thumbnails, photos and videos 733 MB/s, videos of 20 to 100 MB 693, photos through the gateway 591. Photos through the Go client
reached 567 and 610. In the run that we examined, some disks were saturated while others idled; the cause was not found.

The p99 at 66/s has not improved, and is not the disk's: storage alone has 39 ms there. One plain TCP transfer of 8 MB between two of these
machines took 50 to 240 ms, and an upload needs two in sequence.

## Pacing

Thumbnails stayed at a third of the cap, with a median latency of 99 ms. The cap is a token bucket that stalls for 100 ms when it is empty. After
a stall, one sync took all that had waited, and the remaining tokens went to syncs of a few files each.

| 64 KiB, single runs but the last | Share of the cap |
|---|---|
| No pacing | 34% |
| Cycles start at least their mean duration apart | 41% |
| Three times that | 55% |
| **95% of the mean of duration and delay together** | 46 to 57% |

The third would leave a real disk idle. The last settles near the bucket's rate, and does not delay a disk whose syncs take a steady time.
We expected 75% of it. The disks then ran at their 200 operations, but with about 35 files in a sync, and 80% needs 46. An upload seems to spend over
an interval on the network and in the metadata tier, so it misses the next cycle.

## Full volumes

With volumes of about 700 photos, the rate fell by half whenever the second set of volumes filled. Each metadata node held at least 1,024 keys,
more than a volume takes. We think that the nodes had then exhausted different volumes, and so activated overlapping ones.

Twelve servers on one machine, with sizes and a simulated disk's bandwidth scaled by 1/20; runs of 36 s.

| Share of the simulated disks | HTTP | Go client |
|---|---|---|
| Volumes that never fill | 94% | 88% |
| Volumes that fill in 8 s | 71%; 71% | 74% |
| Filling, and an assign counts toward a volume's backlog for 5 s, not 0.5 | 79%; 71% | 69% |
| **Filling, and an idle node holds at most 5% of the free space, or 64 keys** | 87% | 82% |
| Both changes | 85% | 81% |

The runs on separate machines were before this change.

## A wrong measurement

The first two series on separate machines gave 77% for photos, and direct I/O seemed to make it worse. The server had not passed the cluster
version to its disks, so they were still writing format 2.
