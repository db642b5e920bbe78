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

The later code has the worse tail, and perhaps the lower rate. The prefetch is the suspect, but other changes lie between the two. Limiting it to reads that are longer than one piece is untried.
