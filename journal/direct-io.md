# Large files: the page cache or `O_DIRECT`

## The problem

Uploads of 64 KiB to 1 GiB should use 85% of the disk's synced bandwidth, at a third of SeaweedFS's CPU per byte. The
roofline suggested that the copy into the page cache was the cost to remove.

The machine is that of [group-commit.md](group-commit.md).

## Roofline

`go run ./test/diskbench raw --sizes 1048576`: 48 files, a sync after each MiB. Median and range of 6 runs of 1 s.

| Mode | MB/s | CPU per MiB, µs |
|---|---|---|
| Buffered append | 2,210 (2,010 to 2,450) | 590; 3,590 in the first run |
| `O_DIRECT` append | 2,360 (2,240 to 3,080) | 270 |
| `O_DIRECT` after `fallocate` | 2,440 (2,230 to 3,130) | 230 |
| `O_DIRECT` overwrite | 3,360 (2,890 to 4,010) | 190 |

New data cannot be overwritten data, so the limit is about 2.3 GB/s, or 770 MB/s of uploads with three copies. It varies: a later
series of runs measured 1.5 to 1.8 GB/s for the direct append. The first buffered run is expensive because a virtual machine pays for
memory that it has never touched.

## Options

1 MiB files on 12 disks, three alternating runs of 1.5 to 2 s. The runs are short, so these are not sustained rates.

| | Buffered | `O_DIRECT` |
|---|---|---|
| Storage alone, MB/s | 2,017, 2,468, 2,560 | 2,098, 1,962, 1,858 |
| Storage alone, CPU per MiB, µs | 4,472, 936, 858 | 769, 795, 819 |
| Cluster, MB/s of uploads | 580, 815, 882 | 776, 738, 744 |
| Cluster, CPU per upload, ms | 19.5, 10.5, 9.1 | 9.5, 10.1, 10.0 |
| First read of a new file | From memory | From the disk |

The buffered column is the earlier layout, with chunks in the record file. With a chunk file of their own, buffered writes gave
2,225 to 2,864 MB/s at about 1,100 µs per MiB.

`O_DIRECT` was the default for half an hour, and that was a wrong guess. It wins only while the machine's memory is untouched.
After that it is slower, saves nothing that is visible in the cluster's CPU, and put reads that follow an upload behind
SeaweedFS's. Buffered writes are the default, and `--direct-large-files` keeps the other design. Preallocation was not added
to it, since `fallocate` gained nothing in the roofline. Preallocated `O_DIRECT` is used where it does win: in the journal.

The experiment left one lasting change. Direct and buffered writes should not share a file, so chunks got their own. Recovery no
longer steps over them, and a small file's sync no longer waits for their pages.

## Against the goal

Measured with `O_DIRECT` as the default, which affects only the last two rows.

| Upload size | MB/s of uploads | Three copies, against the raw rate | Server CPU per upload | A third of SeaweedFS's |
|---|---|---|---|---|
| 64 KiB | 497 to 520 | 66% of 2.3 GB/s | 1.1 to 1.2 ms | 1.08 ms |
| 1 MiB | 738 to 776 | 97% | 9.5 to 10.1 ms | 5.8 ms |
| 1 GiB | 2.5 to 3.0 s for two at once | 93 to 113% | 3.3 to 4.1 s | Not measured |

SeaweedFS's figures are from an earlier measurement on this kind of machine, not from the same series of runs.

- At 64 KiB, storage alone reaches 1.85 to 2.38 GB/s with 1,024 appends in flight. The cluster run has 128 uploads in flight, so its
  batches are small, and those under 128 KiB are written twice.
- At 1 MiB, the bytes cost what they cost at 1 GiB: about 3.5 ms. The rest is fixed cost that a low request rate cannot share. At
  200 uploads/s the metadata nodes used about as much CPU as the volume servers, and a third of the latter's went to the Go
  runtime's monitor thread.

## Cold reads

`go run ./test/diskbench read` evicts the page cache, reads random files for 0.3 s, and compares that with `O_DIRECT` reads of the
same size from the same files. A few of the reads hit files that the run has already cached, so a result can exceed the raw rate.

| File size | Raw reads/s | Files/s |
|---|---|---|
| 4 KiB | 67,000, 99,000, 103,000 | 92,000, 92,000, 103,000 |
| 1 MiB, with the kernel's readahead | 2,690, 2,790, 2,910 | 1,260, 1,340, 1,340 |
| 1 MiB, without | 3,300, 3,310, 3,390 | 3,490, 3,760, 3,840 |

Four consecutive reads of 256 KiB looked sequential to the kernel, which then read the files that followed. Chunk files are now
opened with `FADV_RANDOM`. The cost is that a single cold stream gets no read-ahead; that was not measured.

## A second attempt at the goal

### Where the CPU goes

Shares of the servers' CPU in a profile of the whole cluster: 12 volume servers, HTTP, 18 cores of a shared machine.

| | 64 KiB, 128 in flight: 1,528 µs | 1 MiB, 48 in flight: 10,050 µs |
|---|---|---|
| Metadata nodes | 40% | 25% |
| Page cache: allocate, zero, copy, write back, sync | 17% | 29% |
| Sockets of the volume servers | 19% | 22% |
| Scheduler and monitor thread of the volume servers | 7% | 5% |
| CRC-32C and XXH3, including the coordinator's second pass | 2% | 7% |
| Copies in user space | 2% | 2% |

Hashing twice and copying between buffers were candidate causes, and together are about 3%; both stay. The floor for a MiB, from the
unit costs, is three buffered writes of 0.6 ms, five socket transfers of about 0.25 ms and 0.3 ms of checksums: 3.4 ms, which
is what a MiB of a 1 GiB file costs. A third of SeaweedFS is 4.2 ms. That leaves 0.8 ms for all that is paid per upload, and
the metadata nodes alone take 1.6 ms, because 800 commits a second share few batches.

### Designs tried

An idle 32-core machine, the Go client, three alternating runs of 2.5 s. The first run of each also pays for untouched memory.
Raw buffered appends of 1 MiB reached 2,193 to 2,796 a second in the same runs (1,844 in the first), and direct ones 1,652 to 1,854.

| 64 KiB, 128 in flight | Uploads/s | CPU, µs |
|---|---|---|
| Unchanged | 5,590; 8,116; 7,249 | 1,667; 905; 1,010 |
| No journal for files over 32 KiB | 6,949; 8,002; 7,326 | 1,218; 932; 1,021 |
| Commits wait for a common tick of the wall clock, of up to half their votes' latency | 7,388; 7,237; 7,335 | 1,045; 1,061; 1,067 |

| 1 MiB, 48 in flight | Uploads/s | CPU, µs |
|---|---|---|
| Unchanged | 665; 839; 764 | 12,858; 8,593; 7,051 |
| Commits on a common tick | 756; 848; 805 | 8,841; 6,934; 6,879 |
| That, and `O_DIRECT` | 658; 722; 760 | 6,912; 6,543; 6,951 |
| That, from buffers in huge pages | 788; 806; 755 | 6,616; 6,496; 6,391 |

Single runs on 18 cores of a shared machine, with prefetched ids for every size:

| | 64 KiB: uploads/s, µs | 1 MiB: uploads/s, µs |
|---|---|---|
| No other change | 6,246; 1,092 | 597; 9,481 |
| A quarter as many active volumes | 6,033; 1,068 | 682; 8,026 |
| That, and metadata nodes start commits every 4 or 16 ms | 6,115; 963 | 615; 7,577 |

None was kept. The journal is already bypassed at 64 KiB: a sync covers 8 to 12 files, and the sampled servers journaled no
byte. Pacing gains at most a tenth, for latency. `O_DIRECT` saves the volume servers about 0.9 ms a MiB, but the metadata
nodes then used 0.5 ms more, and first reads are cold. Even with no metadata cost at all, it would only about reach the goal.

### The 64 KiB benchmark measured latency

We had attributed the limit at 66% of the disk to the journal and the syncs. The cause was the closed loop: 128 uploads in flight, each of which
waits for two syncs in sequence, do not fill it. Single runs of 2 s on 18 cores of a shared machine, so the disk's rate varies:

| In flight | Go client, uploads/s | HTTP | SeaweedFS | Three copies, against raw appends in the same series |
|---|---|---|---|---|
| 128 | 6,147 | | | 55% |
| 512 | 9,252 | | | 83% |
| 1,024 | 8,567 | 10,278 | | 77 and 92% |
| 128, a later series | 3,522 | 3,882 | 4,664 | 41 and 45% |
| 512 | 6,724 | 9,160 | 7,686 | 70 and 95% |

Both systems are faster with 512, so the comparison now uses that for both. The metadata nodes' share of the CPU falls from 35
to 17%. The total stayed near 1,000 µs in these runs, but in a profile 41% of it was the virtual machine's first touch of the
pages that the page cache allocates.

[large-records.md](large-records.md) returns to this question for hard disks, and decides it differently.
