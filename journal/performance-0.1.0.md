# The figures of release 0.1.0

This was that release's performance page. [Performance](../docs/performance.md) has the current figures.

Smalti is commit `cb6e4da`, with default settings. One later change makes deletes faster; [the journal](slow-peers.md#old-against-new) measures it.
The figures are from three otherwise idle virtual machines with 32 AMD EPYC vCPUs and one
disk, shared by 5 metadata nodes, the volume servers and the load generator. The vCPUs waited for their host for 0.3 to 10% of their CPU time.
Every answer is verified. Each cell lists all three runs, and each ratio to a peer is from one machine.
[capacity-runs.md](capacity-runs.md) has the figures for separate machines and for 4 billion files.

SeaweedFS 4.18 runs on the same machine, alternately with Smalti, with the same HTTP client, three replicas, `GOGC=400`,
four threads a volume server and its faster Raft. **Its uploads use `fsync=true`, which syncs one copy. Smalti syncs two
and commits the metadata.**

`make compare` runs everything on this page but the last two sections; it needs `weed`, `nft` and `gnuplot`. A command below
gives its arguments, as in `make compare ARGS="'^peak-faults'"`. `ARGS='--runs 1 --duration 4s'` runs every scenario once, in 17 minutes.

The disk falls from over 2 GB/s to 500 MB/s after 13 to 30 GB of new data, and recovers when idle, so the order of the runs matters.
Each scenario ran by itself (`--runs 1 --protocols ...`), and those that write much ran after at least 18 s with few writes, except
the HTTP runs past capacity. Each run had a new cluster, but the cold reads shared one (`--reuse`), as did Smalti's lookups, and SeaweedFS's
lookups and deletes. Each machine first ran a warm-up in memory, which is not counted.

## Uploads while a metadata node fails

![Upload p99.9 over time](failover.svg)

`^failover$`: 4,000 uploads/s of 4 KiB over HTTP in an open loop for 25 s, 12 volume servers. One metadata node is killed; for
SeaweedFS, the leader. An upload has failed after 5 s of retries. The plot shows the first run of each, and one of `^failover-peak`.

| | Smalti | SeaweedFS |
|---|---|---|
| Failed uploads | 0 / 0 / 0 | 44,658 / 43,330 / 43,926 |
| Longest time with no upload saved, ms | 16 / 10 / 3 | 15,785 / 15,509 / 15,597 |
| p99.9 in the 250 ms after the kill, ms | 17 / 18 / 16 | failed |

15 s of SeaweedFS's gap is the time for which a new leader refuses assigns; the election is the rest.

`^peak-faults`: 40,000 uploads/s of 512 B to 16 KiB, 40,000 reads/s and 2,000 deletes/s through the Go client in an open
loop, 48 volume servers, 21 s. No request failed in any run.

| Upload latency, ms | On disk | On disk, right after 16 to 22 GB of other writes | In memory |
|---|---|---|---|
| p50 of the whole run | 13 / 9.9 / 7.8 | 8.0 / 7.2 / 7.1 | 3.3 / 3.3 / 2.7 |
| p99 of the whole run | 1,026 / 28 / 22 | 22 / 28 / 95 | 8.1 / 7.7 / 5.8 |
| p99.9 in 3 s with no fault | 35 / 34 / 24 | 34 / 19 / 27 | 21 / 25 / 18 |
| ... from a pause of 2 s | 34 / 32 / 17 | 21 / 14 / 21 | 10 / 10 / 8 |
| ... from a kill | 38 / 31 / 24 | 28 / 17 / 24 | 10 / 20 / 8 |
| ... from the restart | 33 / 21 / 34 | 25 / 23 / 21 | 11 / 10 / 14 |
| ... from a partition | 40 / 27 / 24 | 23 / 37 / 24 | 19 / 11 / 7 |
| ... from the heal | 1,245 / 28 / 40 | 35 / 63 / 160 | 10 / 16 / 9 |

The last column (`TMPDIR=/dev/shm`) is from another machine and saves nothing durably; it shows the disk's share.
The load needs 750 MB/s, so the disk's slow phase can raise p99.9 to a second or more, with or without a fault. The heal comes last, and in the first
run on disk the device fell to 434 MB/s then. With the heal moved to 6 s, its p99.9 is 23 / 33 / 45 ms and the spike stays at the end (measured at `0290906`);
[the journal](upload-tail.md#the-spike-after-the-heal) has the evidence.

An HTTP client that does not hedge waits for its own timeout when its metadata node is paused or cut off.

## Latency at 40,000 uploads/s

| No fault | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|
| With the reads and deletes above, Go client, 20 s (`^peak$`) | 9.9 / 25 / 7.0 | 28 / 57 / 17 | 41 / 72 / 23 |
| Uploads alone, Go client, 20 s (`^peak-uploads`) | 13 / 14 / 6.2 | 39 / 54 / 17 | 52 / 74 / 57 |
| The same for 10 s, on another machine | 5.6 / 5.9 / 7.5 | 9.3 / 10 / 12 | 13 / 16 / 17 |
| Uploads alone, HTTP, 20 s | 32 / 39 / 18 | 115 / 328 / 49 | 189 / 513 / 124 |
| Uploads alone, Go client, 600 volume servers, 10 s (`^servers-600`) | 10 / 9.7 / 6.9 | 31 / 29 / 15 | 38 / 36 / 20 |

The host was busy during the first two runs: the vCPUs waited for 6, 10 and 1% of their CPU time (on the other machine, 2, 2 and 5%).

## Throughput

`^(upload|read|assign)`: closed loop, 12 volume servers, runs of 20 s. Reads have Zipf popularity, and most of their files fit in the
servers' read caches. Operations per second:

| Operation | SeaweedFS | Smalti, HTTP | Smalti, Go client | Ratio of medians: HTTP, Go client |
|---|---|---|---|---|
| Upload 4 KiB | 16,990 / 14,989 / 17,406 | 72,317 / 54,912 / 72,250 | 73,463 / 73,789 / 123,109 | 4.3, 4.3 |
| Upload 64 KiB | 8,525 / 6,505 / 6,622 | 7,956 / 4,623 / 4,842 | | 0.73 |
| Upload 1 MiB | 692 / 370 / 357 | 496 / 297 / 286 | | 0.8 |
| Upload 1 GiB, MB/s | 268 / 215 / 215 | 644 / 644 / 644 | | 3.0 |
| Read 4 KiB | 163,470 / 137,870 / 158,755 | 302,236 / 303,695 / 315,569 | 389,646 / 384,833 / 404,744 | 1.9, 2.5 |
| Read 64 KiB | 83,833 / 80,777 / 90,079 | 143,313 / 114,408 / 143,988 | | 1.7 |
| Read 256 KiB of a video | 43,539 / 43,871 / 46,909 | 52,496 / 61,905 / 20,967 | | 1.2 |
| Read 1 MiB | 15,300 / 13,966 / 12,624 | 20,255 / 17,314 / 18,899 | 16,453 / 19,545 / 20,227 | 1.4, 1.4 |
| Assign | 87,848 / 81,323 / 111,188 | 206,410 / 181,074 / 283,580 | 1,659,837 / 1,614,333 / 2,032,313 | 2.3, 19 |

Reads of 4 KiB, 64 KiB and ranges have 2,048, 1,024 and 512 in flight for both systems. Smalti's lead is smaller with fewer, because each
read waits for the deletion check (measured at `ff1ff8b`). SeaweedFS failed 0 / 14 / 12 uploads of 1 MiB; no other request in this section failed.

The disk limits Smalti's uploads, except those of 4 KiB over HTTP, which are short of CPU. What the device took, in MB/s:

| Load | Mean | Fastest second |
|---|---|---|
| Uploads of 4 KiB, Go client | 942 / 940 / 1,577 | 2,750 / 2,422 / 2,557 |
| Uploads of 64 KiB | 1,587 / 928 / 962 | 2,747 / 2,370 / 2,614 |
| Plain synced appends (`raw`) on their machine | 1,125 / 1,714 / 1,059 | 3,476 / 2,791 / 3,139 |
| Uploads of 1 MiB | 1,582 / 940 / 911 | 2,957 / 2,743 / 2,317 |
| Uploads of 1 GiB | 1,790 / 1,646 / 1,714 | 3,793 / 3,538 / 3,838 |
| Plain synced appends on their machine | 1,118 / 1,062 / 1,028 | 3,504 / 3,224 / 2,597 |

All of these runs reached the disk's slow phase, so a mean depends on when it began. SeaweedFS can exceed a third of those rates,
because two of its copies may still be in memory. A run at 1 GiB has only 4 to 12 files.

Smalti confirms every assign, lookup and read with a majority of its metadata nodes, and serves only bytes whose checksum it has verified.

| Median server CPU for one operation, µs | SeaweedFS | Smalti, HTTP | Smalti, Go client |
|---|---|---|---|
| Upload 4 KiB | 1,232 | 226 | 75 |
| Upload 64 KiB | 1,811 | 1,029 | |
| Upload 1 MiB | 13,625 | 11,269 | |
| Upload 1 GiB | 21,500,000 | 5,080,000 | |
| Read 4 KiB | 127 | 47 | 33 |
| Read 64 KiB | 229 | 96 | |
| Read 1 MiB | 1,306 | 835 | 826 |
| Assign | 128 | 49 | 0.9 |

`^(lookup|delete|cold)`: runs of 5, 2 and 8 s. The supply of files caps deletes at 39,500/s for SeaweedFS and 199,500 for Smalti (since doubled), so the
Go client may be faster. The cold scenarios evict the page cache continuously.

| Per second | SeaweedFS | Smalti, HTTP | Smalti, Go client |
|---|---|---|---|
| Look up a file | 120,308 / 125,781 / 105,759 | 243,688 / 252,873 / 240,207 | 263,214 / 270,584 / 238,703 |
| Delete | 35,259 / 34,996 / 32,594 | 150,404 / 153,443 / 131,884 | 187,058 / 197,029 / 189,264 |
| Cold read, 4 KiB | 29,032 / 39,871 / 43,859 | 82,395 / 78,180 / 74,158 | |
| Cold read, 64 KiB | 21,565 / 18,028 / 18,641 | 26,011 / 23,394 / 20,717 | |
| Cold read, 1 MiB | 2,355 / 2,012 / 1,929 | 2,488 / 2,371 / 2,018 | |
| Cold read, 256 KiB of a video | 9,157 / 8,071 / 8,148 | 5,457 / 3,776 / 3,814 | |

A cold range takes two requests to the device, one of them for its checksums, where SeaweedFS needs one.

## Past capacity

`^overload(-bounded)?$`: 4 KiB uploads with a timeout of 1 s for 8 s. HTTP callers offer 150,000/s, and the Go client, on another machine, 260,000.

| Caller | Uploads saved per second |
|---|---|
| Go client | 115,959 / 119,102 / 123,151 |
| Go client in a closed loop of 8 s, for comparison (`^upload-4k`) | 129,461 / 161,061 / 133,642 |
| HTTP, which fails an upload that has waited 200 ms for its turn | 63,665 / 57,559 / 66,923 |
| HTTP, which queues uploads until their timeout | 27,120 / 25,821 / 36,528 |

An HTTP caller with no bound on its connections saves almost nothing (last measured around `6384859`); see [overload.md](overload.md).

## The command line

`benchmarks/directory.sh` times the commands on a directory of 100,000 photos of 50 KB. Seconds:

| `put` | `get` | `rm` |
|---|---|---|
| 4.3 / 4.7 / 5.5 | 4.2 / 4.0 / 4.1 | 1.0 / 1.1 / 1.3 |

## The log alone

`bin/log throughput` and `bin/log kill`, as in `make compare-log`: five processes with fsync, 128-byte values, beside etcd 3.4.16.
Throughput runs last 20 s, and those of one command 3 s. Six commands failed in etcd's third throughput run, and none in any other.

| | Smalti | etcd |
|---|---|---|
| Ordered commands/s (24,576 and 2,048 outstanding) | 1,007,299 / 972,295 / 925,469 | 43,246 / 40,693 / 39,046 |
| p99 at that rate, ms | 63 / 66 / 68 | 81 / 89 / 99 |
| One ordered command, p50, ms | 1.14 / 1.14 / 1.09 | 1.30 / 1.47 / 1.33 |
| One commutative command, p50, ms | 1.04 / 1.13 / 1.09 | |
| Gap in ordered commits when a node (etcd: the leader) is killed, ms | 42 / 42 / 43 | 1,115 / 988 / 1,194 |
