# Small appends: a sync for each volume, or a journal for each disk

## The problem

40,000 uploads/s are 120,000 appends/s. In the test layout 48 servers share one disk, so syncs are the scarce resource.
The first version synced each replica's file once per batch. Its latency grew with the number of volumes being written.

All figures are from an otherwise idle machine: 32 AMD EPYC cores, one virtual disk, ext4 without a journal.

## Roofline

`go run ./test/diskbench raw`: 48 files, one write and one `fdatasync` at a time on each. Median and range of 6 runs of 1 s.

| Mode | 8 KiB, syncs/s | 64 KiB, syncs/s | CPU for an 8 KiB sync |
|---|---|---|---|
| Buffered append | 16,200 (12,600 to 17,600) | 12,000 (11,300 to 13,600) | 140 µs |
| Buffered overwrite | 28,800 (25,100 to 29,600) | 17,600 (14,500 to 20,600) | 102 µs |
| `O_DIRECT` append | 21,200 (19,300 to 23,500) | 14,600 (13,500 to 15,500) | 149 µs |
| `O_DIRECT` after `fallocate` | 22,900 (20,200 to 23,700) | 15,200 (12,100 to 17,100) | 101 µs |
| `O_DIRECT` overwrite | 36,500 (30,900 to 41,400) | 24,100 (20,900 to 25,100) | 79 µs |

The disk behaves like one server with a cost of about 60 µs for a synced append, 25 µs for a synced overwrite, and 0.3 µs for
each KiB. An append costs more because the inode is written too. With `n` files syncing all the time, each completes once in a
cycle of `n` × cost ÷ (1 − the share of time spent on bytes), and an append waits 1.5 cycles on average.

| Design, at 490 MB/s | Files syncing | Predicted mean latency |
|---|---|---|
| Sync each replica, 1 active on each disk | 48 | 5 ms |
| Sync each replica, 4 active | 192 | 20 ms |
| Journal, which writes every byte twice | 48 | 2.8 ms |

## Options

`go run ./test/diskbench append --rate 120000 --replicas N [--no-journal]`: 4 KiB files in an open loop, measured from the
scheduled time.

| Design | Active replicas on each disk | p50, ms | p99, ms | CPU per append, µs | Runs |
|---|---|---|---|---|---|
| Sync each replica | 1 | 5.1 to 6.3 | 9.9 to 12.4 | 28 to 30 | 6 |
| Sync each replica | 4 | 15.7, 17.4, 19.3 | 44, 47, 52 | 44 to 52 | 3 |
| **Journal** | 1 | 4.0, 4.1, 4.8 | 10.1, 12.6, 12.6 | 31 to 35 | 3 |
| **Journal** | 4 | 4.0, 4.6, 6.4 | 8.8, 10.9, 16.5 | 36 to 38 | 3 |
| Journal without incremental writeback | 4 | 4.5, 5.7, 8.3 | 17.8, 18.7, 29.2 | 31 to 50 | 3 |
| Journal with paced syncs | 4 | 6.3, 7.5, 8.0 | 13.3, 14.7, 17.5 | 28 to 32 | 3 |

The first row and the last two were measured in other series of runs on the same kind of machine, not alternately with the middle three.

With one active replica the designs are about equal. With four, the journal has a quarter of the latency. It is the default,
because the number of volumes that a disk takes uploads for is not under the disk's control: volumes fill and are replaced,
and old ids are still being uploaded. `--disable-journal` keeps the other design.

The journal stays 1.4 to 2.3 times above its predicted latency. The model leaves out the requests of writeback and checkpoints,
and the scheduling of 48 loops in one process; which of them matters was not isolated.

What the journal costs, and how that is limited:

- **Bytes are written twice.** A batch of over 128 KiB syncs its own file, because there the second copy costs as much as the
  sync saves. So at saturation the journal is mostly bypassed. Before it existed, a closed loop reached 292,000 to 349,000 appends/s (1.2 to 1.4 GB/s).
- **8 MiB on each disk.** It exists only while the disk is busy, and not on a nearly full one.
- **A second recovery step.** It repeats physical writes that are idempotent and disjoint, so it needs no sequence numbers.

## What did not work

- **The journal barely moved the cluster's latency when it landed.** At 40,000 uploads/s with as many reads on 48 servers, p50 was
  16.1, 16.7 and 19.9 ms with it, and 16.8, 29.1 and 771 ms without; p99 was 60 to 77 ms against 64, 108 and 1,347. The
  machine was out of CPU, not of syncs. The gain there was that no run collapsed.
- **Pacing.** The guess: on a congested disk, a writer that waits before it syncs keeps the queue short for everybody. The journal
  slept for the part of its last sync that exceeded twice its best. It saved about 6 µs for each append, and raised the median in
  the storage benchmark and in the cluster (18 to 32 ms against 16 to 20). Removed.
- **A p99 of 70 ms was attributed to writeback, mostly wrongly.** All 48 disks did reclaim their rings at once, and writing back
  in pieces of about 256 KiB does lower p99, as the table shows. But most of the 70 ms was the benchmark's first 0.4 s, before
  the journals had opened. The benchmark now warms up.
- **Starting writeback from the journal's own loop** blocked it in the kernel's writeback throttle on a busy disk. It now runs on a goroutine.
- **One shared log as the only store** would avoid the second copy. It was not built: compacting or erasing one replica would
  rewrite the files of others.
- **Telling the Go runtime that disk calls block** (`entersyscallblock`, by `linkname`). The runtime's monitor thread took a quarter
  of the volume servers' CPU with small files, and a third with 1 MiB files. The hint cut its share for 1 MiB files from 4.0 to
  1.7 ms per upload, and hardly changed it for small ones (115 and 86 µs against 99 and 85). Measured on a busy machine. Not kept:
  it depends on runtime internals, and does not help the main job.
