# Why uploads are slower over 20 s than over 4 s

## The problem

4 KiB uploads through the Go client fell from 130,000/s in runs of 4 s to 71,000 to 104,000 in runs of 20 s. At 64 KiB and 1 MiB,
three copies were 64 to 70% of the disk's rate, and 0.8 times SeaweedFS. There were four hypotheses: our own write amplification, the
discards of the previous run's files, memory that the virtual machine had never touched, and the virtual disk.

## The profile

An idle 32-core machine. The device's counters (`/sys/block/vda/stat`) were read ten times a second. Single runs, in this order;
"raw" is `go run ./test/diskbench raw --sizes 1048576`, which has no Smalti code in its path.

| Load | Device MB/s in each 2 s | Busy |
|---|---|---|
| Raw `O_DIRECT` appends, on a new disk | 2,001 1,817 1,944 1,237 **497 495 487 501** | 99% |
| Raw buffered appends, untouched memory | 1,656 1,875 1,860 1,523 **481 509** | 95% |
| Raw buffered appends, after 30 s of idle disk | 2,405 2,700 1,842 2,184 2,480 2,426 1,685 **582 778** 2,377 | 100% |
| Raw `O_DIRECT` overwrites of 768 MiB | 1,835 2,079 2,139 2,008 2,057 2,072 | 99% |
| 4 KiB uploads, Go client, 2,048 in flight | 1,198 1,536 1,644 1,685 1,108 864 1,386 1,220 1,553 1,617 | 93% |
| 4 KiB uploads, HTTP | 851 933 945 980 970 982 | 97% |
| 64 KiB uploads | 1,979 2,590 1,929 **435 756** 2,308 2,213 1,883 | 98% |
| 1 MiB uploads | 2,160 2,678 2,053 **501 505 474 509 477** | 99% |
| Raw `O_DIRECT` appends | 1,658 1,865 2,102 2,194 1,813 **512** | 99% |
| Raw buffered appends, 12 files | 2,155 2,654 2,109 **491** | 97% |

**The disk has two rates: about 2.2 GB/s, and 500 MB/s after 13 to 30 GB of new blocks.** It sometimes returns to the first
within a run. One run of 25 GB of overwrites did not slow, which speaks against our guess of a limit on bytes written. It behaves like a write cache in
the host that fills, which we cannot confirm from inside. In both phases the uploads of 64 KiB and 1 MiB keep the device within the range of plain appends.

| Hypothesis | Finding |
|---|---|
| Write amplification | Device bytes for each byte of three copies: 1.04 at 4 KiB through the Go client (a mean of 1,381 MB/s against 1,324). Over HTTP the device took 943 MB/s for 876: 1.08. So little goes through the journal at these rates. At the mixed peak, where it is in use: 1.33. |
| Requests | 11,800/s of 94 KiB at 4 KiB; 4,000 to 5,000/s of 270 to 340 KiB for larger files, as for raw appends. |
| Discards | Not the cause: the first run slowed on a disk on which nothing had been deleted. |
| Untouched memory | Costs CPU (6,330 µs a MiB against 753) and a quarter of the first rate, but does not cause the fall. |

Dropping written pages from the cache would keep the kernel reusing touched memory. It was not built: it helps only until a virtual machine
has used its memory once, and it makes first reads cold, which is why [`O_DIRECT`](direct-io.md) is not the default.

SeaweedFS syncs one copy, and leaves two dirty in the page cache, which holds about 12 GB of them before writeback starts. That would let
its uploads exceed a third of the device's rate for 20 s, which ours cannot. We did not profile its runs.

## What changed

The measurement was wrong: it divided a run of 20 s by a raw run of 12 s, of which a larger share is in the first phase. `benchmarks/compare`
now prints the device's mean, slowest and fastest second for every upload run, and alternates with a raw run of the same length.
A mean still depends on when the disk changes phase, so compare the extremes too.

At 4 KiB the Go client's run also had too few uploads in flight to fill the disk, the mistake that we had already made at 64 KiB.
Single runs of 4 s:

| In flight | Uploads/s | Three copies, MB/s | Server CPU, µs |
|---|---|---|---|
| 2,048 | 126,710 | 1,557 | 87 |
| 8,192 | 168,989 | 2,076 | 68 |

The scenario now has 8,192. The fall to 500 MB/s limits any system that syncs three copies to 40,000 uploads/s of 4 KiB on this disk
for as long as it lasts. The mixed peak writes 550 MB/s of new blocks, just above that rate.

## CPU for large files

A third of SeaweedFS's CPU is 585 µs at 64 KiB and 4.3 ms at 1 MiB. [direct-io.md](direct-io.md) has the profile, the floor of 3.4 ms for the
bytes of a MiB, and the designs tried earlier. Three more, with HTTP uploads of 2 to 4 s on an idle machine:

| Design | Size | Before: CPU in µs | After |
|---|---|---|---|
| Writers of a chunk file wait on a mutex, and do not spin on the inode's lock. Kept. | 1 MiB | 8,893 / 8,274 / 8,510 | 8,119 / 8,135 / 8,549 |
| 2 threads for a metadata node, not 7 | 1 MiB | 8,051 | 7,412 |
| 3 threads for a metadata node, and half as many active volumes | 64 KiB | 865 | 773 |

The spinning was 7% of a profile with untouched memory, where a write holds the lock longest. With touched memory the mutex's gain is
within the spread of the runs. None of the three comes near the goal. In these short runs the device took 2.3 to 2.8 GB/s at 1 MiB.

## Recycling request payloads, removed

Volume servers took the payloads of uploads from a pool. It had not helped [latency](roofline.md), so we measured it where garbage is
largest: a closed loop through the Go client, with data in memory, on 24 cores of a shared machine. Three alternating runs of 1 s:

| | Recycled | Not recycled |
|---|---|---|
| 64 KiB, uploads/s | 27,900 / 28,738 / 30,896 | 30,485 / 29,851 / 31,094 |
| 64 KiB, CPU in µs | 623 / 617 / 580 | 603 / 613 / 591 |
| 4 KiB, uploads/s | 187,363 / 178,403 / 172,963 | 191,195 / 173,801 / 173,901 |
| 4 KiB, CPU in µs | 75 / 78 / 80 | 72 / 78 / 80 |

It gained nothing, and was the one exception to the rule that a received message owns its bytes.
