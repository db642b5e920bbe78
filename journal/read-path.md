# The read path

## Problem

The goal: with the deletion check and checksums, twice SeaweedFS's reads at 4 KiB and 64 KiB, more than it at 1 MiB and for
video ranges, and the disk's limit on a cold cache. At `3cd30e1` the ratios over HTTP and through the Go client were 1.4 and
1.9, 1.0 and 0.7, 0.9 and 0.8, and 0.8 and 0.3. A cold cache had not been measured through a server.

"Idle machine" below is 32 cores, 12 volume servers and `make compare`. "Shared machine" is 18 cores of a machine with other
load, 8 servers and a quarter of the content or less; its runs vary by 10% or more. Runs last 1.5 to 2 s, so none is a sustained rate. A
figure without companions is a single run.

## Roofline

A read over HTTP needs one `write` and two `read` calls on each side (one finds the socket empty), and wakes each side once.
Its bytes were copied three times (out of the page cache, into the socket, out of it) and scanned twice (CRC-32C, and the
generator's comparison). Its deletion check is the rest of one `Sync` call and all of the next, each of which crosses four
process boundaries. Percent of the shared machine at `3cd30e1`, from `perf`:

| | 4 KiB | 64 KiB | 1 MiB | Range of 256 KiB |
|---|---|---|---|---|
| Load generator, the same work for both systems | 33 | 28 | 29 | 28 |
| Server: write to the socket | 9 | 9 | 24 | 11 |
| Server: read of the file | 4 | 6 | 12 | 8 |
| Server: checksum | 1 | 6 | 4 | 2 |
| Servers: the rest (HTTP, `Sync`, read rounds, Go scheduler) | 35 | 32 | 19 | 28 |
| Idle | 13 | 18 | 12 | 22 |

The generator, the socket write and the idle time are half or more of each column. Removing the file read and the checksum
can gain 5 to 20%. Twice the rate at 64 KiB needs nearly all of "the rest" to go as well.

## Changes

| Change | Gain by itself |
|---|---|
| The disk read follows the barrier, and a write deadline is moved rarely | Shared machine, HTTP: 4 KiB 98,100 → 115,100, 64 KiB 51,400 → 55,400, 1 MiB 10,000 → 9,600, ranges 27,600 → 27,300 |
| A cache of verified blocks, sent with `sendfile` | Idle machine, HTTP: 4 KiB 220,600 → 241,800, 64 KiB 88,700 → 95,500, 1 MiB 13,900 → 21,400, ranges 38,700 → 45,400 |
| The Go client downloads on plain connections, without a frame first | Shared machine, without the cache: 64 KiB 38,700; 35,900; 47,900 → 61,300; 63,500; 66,800, ranges 11,100; 10,600; 10,700 → 26,300; 31,900; 30,300. This includes the first row and that hour's changes to RPC and the log |
| A read that misses the page cache starts its I/O and yields | Shared machine and disk, cold: 4 KiB 21,400 → 52,100, 64 KiB 13,600 → 17,000 |

**The order of barrier and disk read.** Overlapping them looked free. But the checksum of 64 KiB ran at 3 GB/s, against 14 at
1 MiB: after the wait, the bytes were in another core's cache or in none. A cold read now pays for both in sequence.

**The cache** (`internal/readcache`) keeps its own copy, in memory files that are only appended to and dropped whole. Its gain needs
popular content that fits: most of these scenarios' files fit in 12 caches of 128 MiB, and with uniform reads of more data
the rates are those without it. The shared machine did not reproduce that gain in three alternating runs of 1.5 s:

| Reads/s | Without the cache | With it |
|---|---|---|
| 1 MiB, HTTP | 10,600; 11,400; 11,400 | 9,700; 11,100; 11,600 |
| 64 KiB, Go client | 61,300; 63,500; 66,800 | 57,000; 66,100; 30,200 |
| Ranges, Go client | 26,300; 31,900; 30,300 | 26,700; 31,900; 10,400 |

Those runs include filling the cache. The last two low figures are consecutive runs at a time of heavy other load; we did not
confirm that as their cause. Other designs, rejected on paper:

- *Remember that a range was verified, and `sendfile` it from the page cache.* The kernel can evict the page and read a corrupt
  one, and a punched hole zeroes part of a large folio that a socket still refers to.
- *Verify through a mapping of the volume file.* It has the second problem too, a page fault stalls a Go processor, and mapped
  pages count as the server's resident memory.

**The Go client** asked in a frame first, which for a large file cost a second round trip and a second barrier. A frame's
content was also copied into the send queue and into a new buffer, on one goroutine for each server. The client now predicts
from its recent reads, and uses a connection of its own with `http.ReadResponse`. Whatever goes wrong there falls back to the
hedged frame, so a paused server costs 25 ms more, not a ping timeout.

**Cold reads** were limited by the Go runtime, not the disk. A goroutine in `pread` keeps its processor until the monitor thread
takes it, which the [timer slack](timer-slack.md) delays, so a server had about as many reads at the device as threads. It now
tries `RWF_NOWAIT`, and on a miss calls `FADV_WILLNEED` and yields before it blocks.

## Result

Idle machine, one run of 2 s each, at `2967e01`. [Performance](../docs/performance.md) has the longer runs.

| Reads/s | SeaweedFS | HTTP | Go client | Ratios | Server CPU, µs: SeaweedFS, HTTP |
|---|---|---|---|---|---|
| 4 KiB | 129,700 | 241,800 | 314,900 | 1.9, 2.4 | 151, 57 |
| 64 KiB | 77,700 | 95,500 | 98,400 | 1.2, 1.3 | 234, 136 |
| 1 MiB | 13,500 | 21,400 | 21,200 | 1.6, 1.6 | 1,291, 742 |
| Range of 256 KiB | 48,300 | 45,400 | 43,900 | 0.9, 0.9 | 355, 261 |

SeaweedFS's earlier median at 4 KiB was 145,000, against which the ratios are 1.7 and 2.2.

| Cold, over HTTP (`^cold`) | Reads/s | Content, MB/s | Read from the device, MB/s | Raw `O_DIRECT` reads/s (0.5 s) |
|---|---|---|---|---|
| 4 KiB | 97,200 | 398 | 795 | 95,000 |
| 64 KiB | 27,000 | 1,771 | 2,014 | 32,400 |
| 1 MiB | 2,560 | 2,682 | 2,476 | 3,730 |
| Range of 256 KiB | 7,560 | 1,982 | 2,154 | Not measured |

A record of 4 KiB and its header span two pages. The indexes stay cached in this scenario. At 1 MiB the rate is 69% of the raw
one: a read is five requests in sequence, and 64 of them are in flight against the raw test's 128 whole ones.

## What stops the rest

The deletion check's latency. At 4 KiB, 64 KiB and for ranges, the shared machine is now 20, 24 and 34% idle and the generator
takes 31 to 36%. The handler, without its socket write, is 4 to 9%. A server completes about 600 `Sync` calls a second, and the
median read lasts two of them, so a closed loop of 128 or 256 connections cannot use the CPU that is free.

| Tried on the shared machine, HTTP, reads/s | 4 KiB | 64 KiB | Ranges |
|---|---|---|---|
| As committed | 163,900 | 71,500 | 31,400 |
| No barrier (`read-lease`, which is [unsafe as a default](read-barrier.md)) | 234,300 | 124,500 | 44,700 |
| 6 threads a node | | 73,900 | 30,100 |
| The RPC writer never yields before it writes | 148,300 | 80,900 | 35,300 |
| As committed, in a series of three | 141,000; 141,700; 147,600 | 66,400; 72,000; 68,200 | 29,800; 26,900; 31,900 |
| The RPC writer yields only where that adds frames | 148,200; 150,000; 139,500 | 79,600; 70,100; 70,900 | 33,000; 30,500; 26,200 |
| Two `Sync` calls in flight | 142,700; 125,000; 125,300 | 72,000; 64,200; 62,200 | 33,700; 29,700; 28,400 |

Without the barrier, the rates are 1.4, 1.7 and 1.4 times as high, which applied to the ratios above would meet all three
goals. No safe variant gained more than the noise, and none is in the code. Nor did spreading a video's ranges over its replicas
in the Go client gain at this concurrency: 26,100 and 28,400 against 29,000 and 28,500.

## More connections

A closed loop that is bound by latency measures its own concurrency. The barrier costs a fixed number of cores, and more
connections share them. Idle machine, HTTP, 4 threads a volume server for both systems, alternating runs of 2 s on a busy host:

| Reads/s | Connections | SeaweedFS | Smalti | Ratio of medians | Median p99, ms | Median server CPU, µs |
|---|---|---|---|---|---|---|
| 4 KiB | 512 | 118,700 / 130,800 / 139,400 | | | 26 | 137 |
| 4 KiB | 2,048 | 114,000 / 127,900 / 128,100 | 258,600 / 270,800 / 257,100 | 2.02 | 116, 20 | 143, 52 |
| 64 KiB | 1,024 | 74,500 / 81,300 / 92,800 | 148,900 / 164,100 / 160,700 | 1.98 | 67, 16 | 231, 78 |
| Range of 256 KiB | 512 | 39,000 / 48,800 / 48,600 | 44,100 / 51,200 / 63,000 | 1.05 | 57, 64 | 359, 314 |

Against SeaweedFS's best concurrency, the ratio at 4 KiB is 1.98. Its 4 KiB rates here are below its 148,000 in runs of 20 s. An
earlier series of single runs, on a busier host and with 3 threads for Smalti, chose these settings:

| Reads/s | Connections | SeaweedFS | Smalti |
|---|---|---|---|
| 4 KiB | 512, 1,024, 4,096 | 126,700; 114,800; 112,100 | 103,500; 183,600; 153,300 |
| 64 KiB | 256, 1,024, 2,048 | 67,400; 75,300; 77,400 | 77,100; 115,000; 107,400 |
| Range | 128, 512, 1,024 | 39,200; 45,600; 34,300 | 34,800; 14,100; 45,400 |

At 2,048 connections the limit at 4 KiB is CPU. In a profile of 24 cores, 10% is idle and the generator takes 44%. Of the servers'
46%, the socket calls are 42%, the Go scheduler 14% and the handler 23%. The metadata nodes take 2 cores.

The limit for ranges is one server. There are 16 videos, an HTTP caller reads each from the server that took its upload, and the
first has the most readers. In a profile at 512 connections with 2 threads a server, that server's threads were always busy, seven
servers were idle, and so was half of the machine. The read cache holds two of these videos on each server.

The Go client can avoid that, and now reads each 4 MiB of a file from the next replica. It had gained nothing at 128 readers,
where the barrier is the limit (40,500 against 40,200 on the shared machine). At 512, on the idle machine:

| Ranges through the Go client | Reads/s | p99, ms |
|---|---|---|
| One replica for each file | 33,200 / 24,900 / 25,400 | 107 / 127 / 121 |
| Stripes of 4 MiB | 42,700 / 53,100 / 44,600 | 87 / 69 / 90 |

The shared machine gave only 53,400 against 57,900, in one run each. The gain depends on which servers get the popular videos.
[Cold reads of large files](read-cold.md) have their own entry.

## Wrong guesses

- **`sendfile` would win at every size.** At first it lost 9% at 64 KiB and gained nothing at 1 MiB. This host's congestion
  control is BBR, and 8% of the machine went to its pacing timers, which `sendfile`'s smaller packets arm more often. With
  Reno, 1 MiB gave 12,000 reads/s without the cache, 13,400 with it and 16,200 with `sendfile` too. It is now used from 128 KiB.
  On the idle machine, Reno took 1 MiB from 21,400 to 30,500 and SeaweedFS from 13,500 to 13,800; but our 64 KiB fell to 85,900
  while SeaweedFS's rose to 90,300, and our one range run gave 22,400 with a p99 of 35 ms, which we did not explain. The
  comparison keeps the host's setting, and the server does not change it.
- **A cheaper generator would sharpen the ratios.** Its HTTP library, without the system calls, is a tenth of the machine at
  4 KiB, and SeaweedFS would gain too. That is about 4% on a ratio, so it was not built.

## Bugs

- A read whose local copy failed, and whose other copies a delete had just removed, got 503. It now asks whether the file is
  deleted, and gets 404.
- An expired token made a node refuse the RPC connection, and so the reads that need no token. Such a connection is now
  anonymous for 5 s at a time, and the calls that need a token get the cause.
- `Read` on a closed download returned `io.EOF`, so a copy that was interrupted by `Close` reported success.

## Runs of 20 s with more connections

The ratios of 2.0 above did not hold. In alternating runs of 20 s on a quiet host, the medians over HTTP were 1.7 times SeaweedFS's at 4 KiB and 1.6 at 64 KiB, where
its runs ranged from 70,800 to 106,600. Ranges were 1.6. The servers take 0.46 of its CPU at both sizes, but the generator's share of the machine is the same work for both systems,
so twice the rate needs well under half. The earlier series, with 1,024, 256 and 128 connections, gave 1.6, 1.2 and 1.0.

## Warm ranges vary with the run

At `0290906`, warm ranges were 1.03 times SeaweedFS's, where `5a90d86` had measured 1.6 on another machine, and cold reads of 4 KiB 2.1 against 3.5.
Neither is a regression. Alternating runs of 5 s over HTTP, in thousands a second:

| | `5a90d86` | `0290906` |
|---|---|---|
| `^read-range` | 32 / 44 / 24 / 41 / 30 / 44 | 63 / 32 / 42 / 58 / 31 / 52 |
| `^cold-4k` | 68 / 89 / 95 / 89 / 82 / 77 | 86 / 86 / 90 / 90 / 91 / 80 |

Ranges vary twofold within one commit, and the slow runs have a low median with a p99 over 100 ms. That suggests one saturated server, which holds the
popular ones of the 16 videos. One sample of `top` in each of four runs did not confirm it: the load is uneven, with 3 to 5 servers idle, but the busiest
used 2.6 to 2.8 of its 4 threads in fast and slow runs alike. The sample may have included the end of the preload.
