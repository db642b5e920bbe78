# Cold reads of large files

## Problem

With the page cache evicted, 1 MiB reads only matched SeaweedFS, and ranges of 256 KiB reached 0.7 of its rate.

A read of 1 MiB made six device requests in sequence: the file record, the chunk's header, and four pieces of 256 KiB. A range
made two, or four if it crossed into another chunk. One stream had a single request in flight, because the kernel's readahead is
off for chunk files: the pages after a chunk usually belong to another file. The bytes were not the problem. The device read 1.06
times a range, which is its rounding to checksum blocks of 16 KiB, and its header page.

## Options

One otherwise idle 32-core machine, 12 servers of 3 threads, HTTP, alternating runs of 2 s. The data sets are half of those of
`^cold`, and a tenth to a fifth of the 1 MiB reads found their pages before the next eviction.

| Per second | 1 MiB, 64 readers | Range, 128 readers | One stream of 64 MiB files, MB/s |
|---|---|---|---|
| Before | 2,032 / 2,366 / 2,058 | 6,017 / 6,966 / 7,088 | 470 |
| **Request the range's headers and payload together, up to 2 MiB ahead** | 2,614 / 3,104 / 2,434 | 5,971 / 6,706 / 6,742 | 872 |
| That, and release the Go processor before a read blocks | 2,473 / 2,808 | 6,956 / 7,718 | |
| SeaweedFS, one run with the full data sets | 2,013 | 8,828 | |

`Reader.Prefetch` gains 27% at 1 MiB, where the device delivers 2,180 to 2,590 MB/s instead of 1,900 to 2,150. It gains nothing for ranges.

Releasing the processor needs `runtime.entersyscallblock` through `go:linkname`. Its 15% for ranges did not repeat on a shared
machine with 4 threads a server, where it lost at every size and took more CPU, so it is not in the code:

| Per second, two runs | 4 KiB | 64 KiB | Range |
|---|---|---|---|
| Yield, then block | 72,554 / 75,324 | 20,350 / 17,193 | 5,510 / 4,918 |
| Release the processor | 68,889 / 68,460 | 16,485 / 16,591 | 4,386 / 4,163 |

## What stops ranges

We guessed that requests in sequence left the device idle. With one reader they do, but with 128 the device is saturated for both
systems. `iostat` on the shared machine:

| | Queue length | Wait, ms | Mean request, KiB | Requests for one range |
|---|---|---|---|---|
| Smalti | 108 to 161 | 12 to 19 | 127 | 2.1 |
| SeaweedFS | 89 to 97 | 13 to 17 | 232 | 1.1 |

The second request is the chunk's header, which has the checksums that a range is verified with. A model of 20 µs a request and
2.75 GB/s, fitted to our rates at 1 MiB and for ranges, predicts 8,400 ranges/s for SeaweedFS's requests, against 8,828 measured.
By that model we would reach 7,900 with no header read at all. Not built:

- *A cache of chunk headers.* It would hit every time in this scenario, whose 1,536 headers are evicted every 30 ms, and never on
  a disk of cold videos. The page cache already keeps the headers that are used often.
- *Checksums in the file record, or between the blocks.* The first makes the record of a 5 GiB file 1.3 MB long, and a cold range
  must still read it. The second saves the request, but is a new disk format, in which no payload is contiguous.

## A wrong measurement

On the shared machine the same comparison showed no gain at 1 MiB (1,107 against 1,036), and for ranges a loss of 10% in one series
and a gain of 63% in the next. Other programs were using its disk.

## On a second machine

There, ranges reached only 0.5 of SeaweedFS's rate (3,121 / 3,101 / 3,863 against 6,471 / 6,163 / 6,194; a third machine gave 0.6), which the model above does not predict. The device was again saturated, with a queue of 116, but at 8,100 requests
and 1.0 GB/s, so its limit is nearer to a count of requests. One sample also showed 113 MB/s of writes. `SMALTI_THREADS=32` changed little: 3,879 / 4,119 / 3,872.

| Alternating runs of 3 s | Ranges/s | p99, ms |
|---|---|---|
| `7e245cf`, before the prefetch | 4,265 / 3,521 / 4,421 | 66 / 119 / 63 |
| `5a90d86` | 3,639 / 3,564 / 4,084 | 166 / 162 / 151 |

The later code has the worse tail, and perhaps the lower rate. Other changes lie between the two, so the next section tests the prefetch alone.

## Is the prefetch the cause?

Of the tail, yes; see the end of this section. The first attempt could not tell: with and without it, rate and p99 differ by less than the noise. But the host was busy: about 45% of the
32 cores' time was stolen, the device gave 400 to 850 MB/s, and every build's p99 was above 160 ms. That would hide the difference above.

Builds of one commit, which differ in the ranges of up to 256 KiB that they prefetch:

- *All*: as before.
- *None*: no prefetch at any length.
- *Long*: none of these, only longer reads.
- ***First block*** (chosen): as *long*, and a range that starts in a chunk's first block. There the header and the payload are one request.
  The second part of every range that crosses into another chunk is such a range.

| `^cold-range`, HTTP, alternating runs of 3 s | Build | Ranges/s | p99, ms |
|---|---|---|---|
| Series 1 | All | 1,248 / 1,308 / 1,474 | 560 / 419 / 323 |
| | None | 1,927 / 1,351 / 1,742 | 297 / 389 / 335 |
| Series 2 | All | 2,118 / 873 / 2,562 | 377 / 847 / 231 |
| | Long | 1,713 / 829 / 1,043 | 278 / 567 / 578 |
| | First block | 1,541 / 1,338 / 1,516 | 319 / 359 / 345 |
| | SeaweedFS | 2,620 | 224 |
| Series 3 | All | 1,498 / 1,970 / 2,123 / 1,871 | 343 / 288 / 284 / 277 |
| | Long | 1,502 / 2,163 / 1,526 / 1,783 | 280 / 182 / 297 / 289 |
| | First block | 1,806 / 1,631 / 1,546 / 1,916 | 291 / 313 / 304 / 260 |
| On 8 cores; the first of each beside a compilation | All | 1,663 / 2,018 / 2,136 / 1,676 | 358 / 241 / 255 / 247 |
| | Long | 1,649 / 2,042 / 1,468 / 2,292 | 336 / 289 / 391 / 259 |
| | First block | 976 / 2,293 / 1,689 / 2,329 | 564 / 188 / 285 / 222 |

Series 1 looked like a confirmation, and series 2 like the opposite. To average the noise out, one process then read the same
data set through `storage.Reader`, with the same eviction, and changed its policy every 0.1 to 1 s. Medians of 5 to 11 rounds:

| Ranges/s (p99, ms) | All | None | First block |
|---|---|---|---|
| Cold, 1 reader | 1,146 (3.7) | 942 (4.4) | 1,025 (3.9) |
| ... an earlier series | 1,120 (3.4) | 883 (4.2) | 804 (4.5) |
| Cold, 32 readers | 2,737 (33) | 2,477 (36) | 2,435 (32) |
| Cold, 128 readers | 2,577 (135) | 2,355 (130) | 2,388 (125) |
| Cold, 512 readers | 2,018 (579) | 2,513 (471) | 2,364 (482) |
| In the page cache, 4 readers | 34,436 (0.36) | 38,994 (0.26) | 38,075 (0.29) |
| ... an earlier series | 30,850 (0.54) | 36,129 (0.39) | 35,894 (0.38) |
| Device requests for a range, 128 readers | 1.92 | 2.33 | 2.13 |

So it is a trade-off. Prefetching every range saves 0.1 to 0.2 ms on an idle device, and gains 8 to 12% at 32 and 128 readers here, which
the whole system never showed. It costs 10 to 14% for cached pages. At 512 readers it loses 15%, partly because pages are
evicted before they are used: the device read 292 KiB for a range, against 269. We chose *first block*, since most
ranges then take the path that had the better tail on a quiet machine. [`experiments/short-range-prefetch`](../experiments/short-range-prefetch) restores *all*.

Longer reads are prefetched as before:

| Per second, alternating | All | First block |
|---|---|---|
| `^cold-1m` | 711 / 780 / 776 | 792 / 792 / 714 |
| `^read-range`, warm | 10,119 / 4,565 / 6,257 | 5,197 / 7,791 / 9,731 |

Two other ways to save requests gained nothing at 128 readers, where *first block* had 2,295/s with 2.16 requests:

- Reading from the header to the range's end in one request, if the range starts in the first 128 KiB: 2,318/s, with 2.07 requests and 3% more bytes.
- Prefetching only the ranges that cross into another chunk: 2,050/s, with 2.04 requests.

Ranges thus remain slower than SeaweedFS's. An untested guess about the tail: the device has 128 tags and the scenario 128 readers. Only the
prefetch gives a reader several requests at once, and the excess waits in `mq-deadline`, which sorts by sector.

A quiet host settled which is the cause. Alternating runs of 8 s, with the device at about 2.0 GB/s in all of them:

| `^cold-range`, HTTP | Ranges/s | p99, ms | p99.9, ms |
|---|---|---|---|
| All (`b169725`) | 7,212 / 7,589 / 6,955 / 7,787 | 66 / 61 / 73 / 57 | 104 / 104 / 102 / 89 |
| First block (`a37e16e`) | 7,066 / 7,043 / 6,967 / 6,885 | 48 / 41 / 45 / 52 | 73 / 77 / 68 / 76 |

Prefetching every range raised the p99 by a third. It did not lower the rate, as we had guessed, but raised it by 5%; the lower
ratio to SeaweedFS probably came with the other machines' disks. Warm ranges varied from 28,000 to 71,000/s in the same runs, and showed nothing.

[extents.md](extents.md) has the format that removed the second request.
