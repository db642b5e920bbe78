# A photo as one record, and when it bypasses the page cache

## The problem

In format 2, a file over 256 KiB was chunks of 1 MiB in one file, a sync, a record in another file, and a second sync. Concurrent uploads
interleaved their chunks, so a photo of 8 MB lay in up to ten pieces. On disks capped at 200 operations/s and 180 MiB/s, photos reached 55% of the cap.

Unless it says otherwise, a figure is exploratory: it is from 16 cores of a 32-core virtual machine that was busy with other work.

## One record

The record format already had room: its payload length has 32 bits, and the index's 24. So a file of up to 8 MiB is an ordinary
record, and compaction, recovery and the scrub needed no new case. [commit-cycle.md](commit-cycle.md) has the gain.

The layout follows the cluster version, not the volume's format. It is local to a disk, so a replica of an old volume that is
repaired after the upgrade gets it too.

## Five ways to write it

One file, a sync after each 8 MiB, 400 MiB from buffers of 256 KiB; three runs.

| | CPU for a MiB, µs | MB/s |
|---|---|---|
| Page cache | 3,382; 1,703; 673 | 259; 444; 916 |
| Page cache, evicted after the sync | 621; 652; 621 | 879; 989; 909 |
| `RWF_DONTCACHE` | 564; 551; 574 | 821; 999; 977 |
| Direct, from the caller's buffers | 171; 178; 176 | 1,048; 1,084; 1,190 |
| **Direct, after a copy to huge pages** | 147; 150; 145 | 2,844; 2,756; 3,087 |

The first row falls as the virtual machine runs out of memory that it has never touched.

- **We expected that not copying would be cheapest.** It is not. Pinning 256 small pages costs more than copying a MiB, and a request has at
  most 254 segments, so those writes are split at 1 MiB. That is 180 requests a second at the cap, with none left for syncs.
- **We expected eviction to recover most of the cost,** by reusing pages. It only avoids untouched memory.

## When

Direct I/O also keeps a slow disk busy. With the page cache, the disk is idle while a batch is copied. One capped disk on a separate
machine, storage alone, single runs of 5 s:

| | 220 KB to 8 MB, 36 in flight | 400 KiB, 96 in flight | 17 photos/s: p99, CPU for each |
|---|---|---|---|
| Format 2 | 127 MB/s | 61 MB/s | 34 ms, 6.1 ms |
| One record, page cache | 150 | 169 | 39 ms, 9.1 ms |
| One record, direct | 191 | 195 | 7 ms, 1.6 ms |

But a new photo is read at once, to make thumbnails and to fill a CDN. At the reference deployment's rate, one such read costs a disk about 13% of
its time (5.5 a second, of 24 ms), and caching every copy costs its server 0.2 cores (both calculated). Disk time is scarcer. So a batch is direct only if it
shows a backlog: three large files and 1 MiB. The CPU figures of a saturated server therefore do not hold at light load, unless
`--direct-large-files` is set. And files that were uploaded in a backlog are first read from the disk.

A direct batch is padded to whole pages. Sharing a page with the next buffered append would make that append read the page first.

## Checksums

In a profile of whole servers, the block checksums took 15% of the CPU, because a photo has left the processor's cache by the time that it is
complete. Computed as the bytes arrive, all CRC-32C takes 5%.

CPU of all servers for a MiB of uploads of 220 KB to 8 MB: 12 volume servers on one flash disk, HTTP without TLS, 144 in flight, runs of 1 s.

| Smalti | 0.1.0 | SeaweedFS |
|---|---|---|
| 3.5; 3.2; 3.6 ms | 5.1; 6.2; 17.7 ms | 15.7; 14.3; 12.6 ms |

## Contiguous in the file is not contiguous on the disk

Discontinuities that `filefrag` finds, with one sync for each photo; single runs.

| | ext4 | XFS |
|---|---|---|
| One volume, 280 photos | 1 | 0 |
| Four volumes, 280 photos | 68 | 22; 257 with direct I/O |
| Four volumes of over 750 MB, 1,400 photos | 337 | 4 |
| The same, with blocks allocated ahead | 43 | 37 |

So with several active volumes, 3% of the photos are still in two pieces. XFS does better by itself for buffered writes, but not for direct ones.
Allocating only each batch's range was rejected without a trial: the page that two batches share would put every header apart from its payload.

## Reading

`Open` does not know the range. It requests a record of up to 1 MiB whole, and otherwise the header; the first read then requests all the rest of the
range. So a cold photo is one request or two adjacent ones, besides the index.

The index entry had three bytes for the pages of chunks, which a single record does not need. They now hold the header's length, so a delete gets
the size for its reply without reading the record.
