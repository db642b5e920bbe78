# Figures of earlier releases

The manual has only figures of the current release. These left it with release 0.4.0, and keep their methods.

## Rates, latencies and goals (0.2.0 and 0.3.0)

A cell is the median of three runs, with their range. Smalti has default settings, and `smalti bench` verifies every answer. After the first, each section names
the development build of release 0.2.0 that it measured.

- The **peak load** is an open loop of 40,000 uploads, 40,000 reads and 2,000 deletes a second. Latency counts from the scheduled send time.
- **Photos** have 220 KB to 8 MB, with a mean of 2.2 MB.
- SeaweedFS 4.18 has three replicas and the same HTTP client. **Its uploads use `fsync=true`, which syncs one copy. Smalti syncs two and commits the metadata.**

### Release 0.3.0 beside 0.2.0

Deletes now sync two replicas, and replicas record commit marks. One machine with 32 AMD EPYC vCPUs ran `bcbb958` and 0.2.0 alternately, with
`make compare ARGS="--runs 1 --duration 3s --protocols client,http '^peak$' '^upload-4k$' '^upload-photo$' '^read-4k$' '^delete$'"`.

| Thousands of operations a second | 0.3.0 | 0.2.0 | p50 and p99 of 0.3.0, ms | ... of 0.2.0 |
|---|---|---|---|---|
| Uploads of the peak load, Go client | 40 | 40 | 9.6, 25 | 8.8, 21 |
| Upload 4 KiB | 73 (72–76) | 75 (73–80) | 27, 52 | 26, 50 |
| ... Go client | 179 (175–186) | 188 (147–193) | 43, 89 | 42, 82 |
| Upload a photo | 0.56 (0.54–0.56) | 0.54 (0.52–0.54) | 87, 138 | 92, 152 |
| ... Go client | 0.55 (0.53–0.55) | 0.55 (0.52–0.61) | 90, 150 | 87, 143 |
| Read 4 KiB | 266 (253–284) | 267 (214–270) | 6.8, 22 | 6.6, 26 |
| ... Go client | 357 (323–366) | 358 (348–377) | 5.0, 17 | 4.9, 17 |
| Delete | 79 (76–82) | 146 (143–150) | 22, 75 | 12, 39 |
| ... Go client | 105 (100–105) | 241 (164–248) | 18, 40 | 7.7, 20 |

### Separate machines

Virtual machines on a tunnelled network: 5 metadata nodes, and 12 volume servers of 4 cores. Smalti uses TLS, and SeaweedFS does not.

#### The peak load through faults

Commit `bb72132`. Sixteen hosts share the load, with files of 512 B to 4 KiB and a timeout of 2 s. Each runs `smalti bench --protocol http` of release 0.1.0,
directly or through its own [gateway](../docs/gateway.md). The Go client sent the same load from 4 hosts at `8acbcb8`, on machines where gateways had a p99.9 of 65 ms.
A fault's figure is the median host's worst one-second p99.9 in the 3 s after it.

| Upload latency, ms | HTTP, through gateways | Go client | HTTPS, directly |
|---|---|---|---|
| Failed uploads | 0 of 1.8 million in each run | 0 of 1.8 million in each run | 2,837 (2,437–28,794) of 1.4 million |
| p50 of the run | 25 (23–26) | 17 (16–17) | 52 (50–69) |
| p99.9 of the run | 85 (66–89) | 47 (45–60) | failed |
| No fault | 85 (53–113) | 56 (52–66) | 141 and 158; failed in one run |
| A metadata node pauses for 2 s | 90 (55–100) | 49 (48–60) | failed |
| A metadata node loses power | 93 (64–99) | 49 (40–69) | 610 (598–1,929) |
| It restarts | 81 (72–84) | 57 (44–70) | 123 and 250; failed in one run |
| A metadata node is partitioned | 96 (70–97) | 45 (38–63) | 1,266; failed in two runs |
| The partition heals | 72 (57–76) | 48 (47–51) | 142 (142–153) |
| A volume server pauses for 2 s | 81 (61–97) | 55 (46–60) | |
| A volume server is killed | 76 (68–94) | 50 (41–59) | |

[The journal](connection-storms.md#results-at-bb72132) has each run.

#### Twice the capacity

Three volume servers get uploads at 70% of their closed-loop peak, and at 200% for 10 s. The sixteen callers have no bound on their requests, and retry until a timeout of 2 s.

| | Through gateways | HTTPS, directly |
|---|---|---|
| Commit | `b83655e` | `bb72132` |
| What limits a server | A disk of 25 MiB/s | Half a core |
| Peak, uploads/s | 14,370 (14,214–14,567) | 7,160 (6,508–7,827) |
| Saved, of the peak, in those 10 s | 104% (102–105) | 54% (50–56) |
| ... without the first two and the last, which fill and drain queues | 89% (88–90) | 51% (45–54) |
| Failures end after | 2 s | Not within 7 s |

#### Uploads to slow disks

Commit `5ad1fc7`. Each disk is capped at 200 operations/s and 180 MiB/s, so three copies allow 755 MB/s. A cap models no seeks. Six hosts run
`smalti bench --protocol http` for 10 s. The mix is 60% thumbnails of 10 to 200 KB, 39% photos, and 1% videos of 20 to 60 MB.

| Uploads | Smalti | Share of the limit | 0.1.0 | SeaweedFS |
|---|---|---|---|---|
| Photos, 144 in flight, MB/s | 746 (738–758) | 99% | 476 (470–484) | 291 (157–309) |
| ... Go client | 733 (685–745) | 97% | | |
| ... through gateways | 681 (619–743) | 90% | | |
| The mix, 240 in flight, MB/s | 768 (735–786) | 102% | 522 (518–529) | 191 (51–194) |
| 400 KiB, 384 in flight, MB/s | 715 (713–737) | 95% | 252 (246–257) | 329 (327–383) |
| 64 KiB, 384 in flight, MB/s | 438 (422–440) | 58% | 266 (265–269) | 202 (185–230) |
| ... 768 in flight | 563 (513–590) | 75% | | |
| Thumbnails, 384 in flight, MB/s | 422 (417–473) | 56% | 255 (244–284) | 222 (198–236) |
| 66 photos/s for 20 s: the median host's p99, ms | 255 (247–418) | | 188 (145–189) | 429 (334–493) |
| Server CPU for a MiB of photos at saturation, ms | 12.7 (12.1–13.9) | | 18.5 (17.7–21.6) | 31.5 (27.4–33.8) |

- A share can pass 100% because a reply does not wait for the third copy.
- The p99 is mostly the tunnelled network's. On one machine with TLS and 12 capped loop devices, it is 24 ms (23.8–24.3), and 25 (22–25) for 0.1.0.
- SeaweedFS did not always use all disks, and some of its uploads timed out. In [an earlier series](commit-cycle.md#on-separate-machines) it saved 527 MB/s of photos, at 20.6 ms for a MiB.

[The journal](photo-latency.md#the-last-series) has each run, and [an earlier entry](commit-cycle.md) the device operations on ext4 and XFS.

### One machine

Commit `c454f82`, alternating with release 0.1.0 and SeaweedFS. A virtual machine with 32 AMD EPYC vCPUs and one disk runs only 5 metadata nodes, the volume servers and the load generator,
without TLS. HTTP uses the generator of 0.1.0. SeaweedFS has `GOGC=400`, four threads for a volume server and its faster Raft. No request to Smalti failed.

**The machine's host was busy.** The vCPUs waited for it for up to a fifth of their CPU time in two rounds, and for up to half in the third, which is the worse end of most ranges.
Differences within the ranges show nothing.

`make compare` runs these scenarios; it needs `weed`, `nft` and `gnuplot`. Select some with `make compare ARGS="--duration 3s upload-4k read-4k"`.
The disk's speed varies, and falls to 500 MB/s after 13 to 30 GB of writes, so the order matters. [The journal](performance-0.2.0.md#the-series-at-c454f82) has the commands and each run.

#### A metadata node fails

`failover`: 4,000 uploads/s of 4 KiB over HTTP, without a gateway. One metadata node is killed; for SeaweedFS, the leader. An upload has failed after 5 s of retries.

| | Smalti | SeaweedFS |
|---|---|---|
| Failed uploads | 0 | 43,447 (43,415–43,725) |
| Longest time with no upload saved, ms | 3 (2–9) | 15,484 (15,434–15,496) |
| p99.9 in the 250 ms after the kill, ms | 18 (14–21) | failed |

SeaweedFS's new leader refuses assigns for 15 s; the election is the rest.

`peak-faults`: the peak load with files of 512 B to 16 KiB, through the Go client, for 21 s on 48 volume servers.

| Upload latency, ms | Smalti | 0.1.0 |
|---|---|---|
| p50 of the run | 12 (11–16) | 9.4 (9.1–23) |
| p99.9 of the run | 441 (427–1,533) | 933 (35–938) |
| p99.9 in 3 s with no fault | 27 (25–56) | 37 (26–65) |
| ... from a pause of 2 s | 189 (21–713) | 35 (20–50) |
| ... from a kill | 52 (35–766) | 34 (26–709) |
| ... from the restart | 34 (29–35) | 40 (33–43) |
| ... from a partition | 28 (20–30) | 37 (30–979) |
| ... from the heal | 449 (42–504) | 664 (34–950) |

Both releases have spikes of 190 to 980 ms. The load writes 750 MB/s, and in every run with a spike the device had a second of 570 MB/s or less, so the disk's slow phase or the host may be their cause.
With files of 512 B to 4 KiB on a quiet host, the device takes 500 MB/s, and the same faults cause no spike. In four runs, the p99.9 of the run was 21 ms (20–25), and that of the worst window 33 ms.
Release 0.1.0 had 21 ms (19–54) and 68 ms.

#### Latency at 40,000 uploads/s

Runs with no fault, and files of 512 B to 16 KiB: 5 s with the Go client, and 10 s over HTTP. The CPU of the peak load includes its reads and deletes.

| | p50, ms | p99, ms | p99.9, ms | Server CPU for an upload, µs |
|---|---|---|---|---|
| Go client, uploads alone, 600 volume servers (`servers-600`) | 8.4 (8.3–454) | 50 (16–1,035) | 56 (19–1,188) | 238 (221–262) |
| ... release 0.1.0 | 7.1 (6.7–8.4) | 20 (13–44) | 27 (18–67) | 207 (201–215) |
| HTTP, peak load, 48 volume servers (`peak-http`) | 30 (23–31) | 382 (208–561) | 478 (247–625) | 383 (383–401) |
| ... 600 volume servers | 40 (30–6,922) | 616 (436–8,790) | 726 (520–8,913) | 425 (323–430) |
| ... at half the rate, with volumes of 1 MiB (`tiny-volumes`) | 23 (21–30) | 69 (63–135) | 89 (85–176) | 858 (829–859) |

The peak over HTTP takes about 25 of the 32 vCPUs, 8 or 9 of them for the generator. After any stall, requests [queue in the generator](small-files.md#the-mixed-peak) for seconds. With 8 threads
instead of 16 it cannot send the load, and the p99 is 2,843 (1,686–2,869) ms.

#### Throughput

Closed loops of 3 s on 12 volume servers, over HTTP unless a row names the Go client. Runs this short show peak rates, which the disk does not sustain for writes. Reads have
Zipf popularity. Cold reads are uniform and have no read cache, and the page cache is evicted continuously. An empty cell was not measured.

| Operations per second | Smalti | 0.1.0 | SeaweedFS |
|---|---|---|---|
| Upload 4 KiB | 58,270 (47,389–77,805) | 67,515 (44,182–78,528) | 16,522 (13,527–17,168) |
| ... with 512 in flight | 41,020 (19,274–42,357) | 35,905 (34,762–42,283) | 18,784 (16,206–21,902) |
| ... Go client | 155,631 (86,377–168,273) | 156,075 (146,889–159,403) | |
| Upload 64 KiB | 11,262 (8,245–12,226) | | |
| Upload 1 MiB | 867 (546–933) | 780 (447–905) | 1,459 (972–1,607) |
| Upload a photo | 464 (299–525) | 399 (389–468) | 440 (422–605) |
| Read 4 KiB | 249,990 (160,604–274,914) | 256,219 (252,920–266,791) | 143,502 (71,494–144,295) |
| ... Go client | 193,600 (146,893–338,794) | 362,659 (184,439–370,688) | |
| Read 1 MiB | 17,270 (12,463–19,438) | 19,139 (10,013–20,415) | 13,440 (13,234–13,654) |
| Read 256 KiB of a video | 53,013 (39,662–60,557) | 47,012 (9,642–53,563) | 40,712 (32,193–47,206) |
| Cold read, 4 KiB | 69,109 (53,297–85,959) | 97,138 (79,477–98,374) | 43,582 (42,744–51,344) |
| Cold read, 1 MiB | 2,634 (2,288–2,669) | 2,795 (2,762–2,841) | |
| Cold read, 256 KiB of a video | 5,680 (5,588–9,355) | 6,150 (4,381–7,171) | 2,237 (1,013–5,051) |
| Assign | 248,123 (150,375–272,696) | | |
| Lookup | 236,687 (121,325–255,840) | | |

| Server CPU for an operation, µs | Smalti | 0.1.0 | SeaweedFS |
|---|---|---|---|
| Upload 4 KiB | 217 (194–244) | 227 (208–260) | 1,260 (1,251–1,394) |
| ... with 512 in flight | 318 (304–433) | 407 (385–414) | 1,167 (1,043–1,226) |
| ... Go client | 65 (61–98) | 64 (62–81) | |
| Upload 64 KiB | 699 (655–781) | | |
| Upload 1 MiB | 6,143 (5,471–7,950) | 7,884 (7,699–11,723) | 14,377 (12,225–14,609) |
| Upload a photo | 10,343 (9,842–13,110) | 14,457 (13,031–14,968) | 36,534 (27,146–58,901) |
| Read 4 KiB | 55 (51–69) | 53 (52–54) | 133 (132–186) |
| ... Go client | 47 (35–57) | 36 (35–47) | |
| Read 1 MiB | 877 (848–1,028) | 805 (791–1,018) | 1,294 (1,281–1,375) |
| Read 256 KiB of a video | 272 (266–302) | 360 (309–1,104) | 387 (371–401) |
| Cold read, 4 KiB | 144 (126–164) | 125 (120–127) | 317 (316–336) |
| Cold read, 1 MiB | 2,226 (2,197–2,634) | 2,118 (2,099–2,142) | |
| Cold read, 256 KiB of a video | 1,052 (703–1,226) | 1,130 (947–1,836) | 1,180 (797–1,320) |
| Assign | 39 (36–50) | | |
| Lookup | 45 (42–65) | | |

- The first row has 2,048 uploads in flight for Smalti, and 256 for SeaweedFS.
- During uploads of 1 MiB and of photos, the device took all three of Smalti's copies, and one of SeaweedFS's.
- SeaweedFS's cold ranges followed its uploads on one cluster, whose other copies were probably still being written. It reached 8,600/s in [an earlier series](performance-0.2.0.md#results).

`smalti ls` lists 2.7 million ids a second (2.5 to 3.0), of 3 million native files. Run in a loop beside 40,000 uploads/s of 1 KiB, it left their median p99 at 8.7 ms (7.9 to 15.2), against
8.6 ms (7.5 to 28.5) without it. That is 12 alternating runs of 4 s each, with `smalti dev` on an otherwise idle machine of 32 cores, at `eb54135`.

Files of 1 GiB, the command line and the log beside etcd were last measured [for release 0.1.0](performance-0.1.0.md).

### Missed goals

| Goal | Result |
|---|---|
| No direct HTTPS upload fails through metadata faults | 0.2 to 2% of a run fail. Use a gateway |
| After a power loss of all nodes at the peak load, no direct call takes 1 s once they are ready | Uploads fail for another 8 to 9 s, while the callers' backlog drains |
| At twice the capacity, 90% of the peak rate through gateways and 50% directly, and no failure 3 s later | 88 to 90%, and 45 to 54%. Direct callers still fail after 7 s. Gateways before servers that are short of CPU were [last measured](connection-storms.md#gateways-past-capacity) at 67% |
| 80 µs of a gateway's CPU for an upload | [87 µs at saturation, and more at lower rates](#a-gateways-cpu-020) |
| A p99 of 30 ms at the peak load over HTTP, on one machine | 382 ms on a busy host. [Two short runs on a quiet one](small-files.md#the-mixed-peak) had 24 and 30 ms, after a longer warm-up |
| 140 µs of server CPU for a 4 KiB upload over HTTP | 217 µs. The [floor of this design](small-files.md#the-roofline) is 134 |
| Six times SeaweedFS's rate of those uploads, also with 512 in flight | 3.5 times, and 2.2 with 512 |
| Twice SeaweedFS's rate for every operation | 0.59 times for 1 MiB uploads on one machine, 1.1 for photos, 1.3 to 1.7 for cached reads over HTTP, and 1.6 for cold reads of 4 KiB |
| A third of SeaweedFS's CPU for an uploaded MiB | 0.43 on one machine (0.28 for photos), and 0.40 to 0.62 with TLS on separate ones, by SeaweedFS's series |
| 80% of slow disks' limit for files of 64 KiB | 58%. Without the cap, the same machines reach 61 to 63% |
| A p99 of 150 ms at 66 photos/s | 255 ms on separate machines, which is worse than 0.1.0 |
| Background work at most doubles the p99 of uploads | Met on capped disks, but [not on a model with one queue](idle-time.md#one-queue) |
| 2,000 slow uploads and 5,000 slow downloads at most double the p99 of fast clients | None fails on one idle machine. The p99 of uploads grows 2.2 to 2.5 times there, and that of reads 1.7 to 1.9. On separate machines the load saturates the server's tunnel, and most attempts fail ([runs](photo-latency.md#slow-clients)) |
| Files of 4 KiB are no slower than in 0.1.0 | Cold reads were slower in all three rounds. On a busy host, the median is 29% lower for them, 47% for reads with the Go client and 14% for uploads over HTTP. In the quietest round, reads were 7% slower with the Go client and 12% cold, and uploads with that client 2%; reads and uploads over HTTP were faster. With 600 servers, an upload takes 15% more CPU |
| An import reaches 80% of the slower side's disk bandwidth | Not for files of 1 to 10 KB, if the cluster's disks are the slower side; see [Speed](#the-speed-of-an-import-020) |

## A gateway's CPU (0.2.0)

An assign and a 4 KiB upload cost a gateway 87 µs of CPU when it is saturated at 29,000 a second, 119 µs in a closed loop at 26,000, 220 µs at 10,000 and 470 µs at 2,500, where waking
threads dominates. A lower `threads` saves CPU, and can lengthen the latency's tail. These are medians of three virtual machines with 8 cores, which also ran `smalti bench --protocol http`.

## The log under faults (before 0.4.0)

The longest latency through the healthy nodes while one or two of five are faulty, and while they return. The figures are in
simulated time, with 0.1 ms of network delay and 1 ms per fsync (each ±50%), over 50 seeds per case: `make simulate-delays`.

| Fault | Commutative commit | Read round | Ordered command | Until final |
|---|---|---|---|---|
| None | 2.6 ms | 0.3 ms | 2.7 ms | 50 ms |
| Disk slower by 10 to 300 ms | 3.1 ms | 0.3 ms | 3.4 ms | 52 ms |
| One node: crash, wipe, pause of 20 ms to 10 s, flapping, full or one-way partition | 3.0 ms | 0.3 ms | 45 ms | 88 ms |
| Two adjacent nodes: the same | 3.2 ms | 0.4 ms | 58 ms | 97 ms |
| Network slower by 10 to 300 ms each way | 3.2 ms | 0.4 ms | 58 ms | 203 ms |
| Two nodes lose 30% of their messages (200 seeds) | 80 ms | 0.3 ms | 265 ms | 470 ms |

These nodes are not [busy](../docs/consensus.md#busy-nodes). With busy nodes and two faulty ones, a commutative commit took up to 4.5 ms and a read round
2.3 ms. With two nodes 540 ms away and a third that is short of CPU time, no request took over 390 ms.

## Imported files (0.2.0)

| | Native | Imported |
|---|---|---|
| Heap of a metadata node for each file, in volumes of 13,333 | 0.205 bytes | 0.221 bytes: the same bits, and 210 bytes for each volume |
| Heap of a volume server for each file | 1.5 to 1.7 bytes | 1.5 to 1.6 bytes |
| Saves of 256 bytes, 1,024 at once | 108,000 to 109,000/s | 94,000 to 101,000/s |
| Median of single reads | 0.7 ms | 0.7 to 0.9 ms |
| Reads, 256 at once | 107,000 to 108,000/s | 89,000 to 102,000/s |
| `smalti ls` | 2.1 to 2.3 million/s | 2.4 to 3.4 million/s |
| Device reads for a file of 40 KiB that is not cached | 2, of 48 KiB | The same with its map cached; otherwise 4, of 840 KiB |

The first row is from `go test ./internal/meta/metadata -run - -bench ImportedMemory -benchtime 1x`. The last is the minimum of five reads, from the
counters of a loop device with XFS, in a volume of 13,333 files. The others are the ranges of three runs of
`go test ./test/imports -run - -bench Million -benchtime 1x`: a million files in the page cache, five metadata nodes and three volume servers, all on 32 cores of an AMD EPYC.

## Background work (before 0.4.0)

The journal has its results on [flash](maintenance.md). At 66 photos a second on 12 capped disks, reads and all three kinds together raise it
[1.5 to 1.6 times](idle-time.md#twelve-capped-disks). On a model of a disk whose reads and writes share one queue, they raise it
[2 to 3 times](idle-time.md#one-queue), which misses the goal of 2.

## The speed of an import (0.2.0)

From one disk to three, each capped at 180 MiB/s and 200 operations/s. These are the ranges of three runs of `make measure-import` at `141e42d`, on 32 shared cores of an AMD EPYC.

| Files | Share of 180 MiB/s, if only the source is capped | If all are | The importer's peak memory |
|---|---|---|---|
| 20 to 100 MB | 100% | 80% | 41 MiB |
| 0.2 to 8 MB | 100% | 97% | 243 MiB |
| 10 to 200 KB | 98% | 94 to 95% | 676 MiB |
| 1 to 10 KB | 90 to 94% | 61 to 78% | 618 MiB |

`SMALTI_TEST_FULL_SIZE=1 make test-migration` runs this guide on a million files in SeaweedFS 4.18, under load and with killed importers. In [three runs](importer.md#a-million-files)
no read failed, and every id gave the same bytes or the same 404 afterwards.

## TLS and tokens (0.1.0)

TLS and tokens add 6% to the servers' CPU for a 4 KiB read and about 20% for a 4 KiB upload through the Go client, and 38% for a
1 MiB upload. Throughput falls by 3% or less, except for small uploads from HTTP clients, where it falls by 24%. These are
medians of three runs of `benchmarks/security.sh 2s` on one machine with 32 cores, with a development build of release 0.1.0; the [journal](tokens.md) has each run.

## Direct callers in an overload (0.2.0)

Direct HTTPS callers that do none of this can see failures for 6 s after a metadata node fails at peak load, and for 9 s after an outage.

## A metadata node (0.1.0)

| Resource | Formula | Reference | Ten times |
|---|---|---|---|
| Live heap | 150 MiB + 600 bytes per volume + 0.33 bytes per key | 1.5 GiB | 14 GiB |
| Resident memory | 1.55 × live heap | 2.4 GiB | 22 GiB |
| The same while a peer's snapshot is installed | 2.4 × live heap | 3.7 GiB | 34 GiB |
| Snapshot | 0.29 bytes per key | 1.1 GiB | 11 GiB |
| Disk | Up to 4 × snapshot during a merge, + under 200 MiB of log | 4.6 GiB | 44 GiB |
| CPU | Grows with the calls, not with the files | 2.4 cores | 2.6 cores, with 16 ids for each call |
| Log syncs | Set by the disk's latency, since commits share them | 500 to 2,000/s | The same |
| Network and log writes | At most 340 bytes written and 190 read per upload; less when calls are batched | 14 MB/s | 140 MB/s |
| `Sync` calls, all nodes | At most servers ÷ the latency of a call, whatever the read rate | Up to 210,000/s | About the same, at a higher latency |
| Restart | 1 s per billion keys; more with small volumes | 4 s | 40 s |

## Slow clients (0.2.0)

With TLS, 2,000 uploads and 5,000 downloads at 100 KB/s take about 3 cores and 4.8 GiB at the
server, and 7 Gbit/s out of it ([runs](photo-latency.md#slow-clients)).

## Throughput limits (0.1.0)

| Limit | Value | Set by |
|---|---|---|
| Small uploads | About 26,000/s of 1 KiB for each volume host with 4 cores; 12 hosts reach 94 to 98% of linear scaling | The volume servers. With 2,560 instead of 1,024 uploads in flight for each host, scaling falls to 63 to 88% |
| Uploads with one assign call and one commit call each | About 500,000/s | The goroutine that runs each metadata node's log (`smalti_log_busy_seconds_total`). It applies every commit call of the cluster, in about 1 µs, so more nodes or cores do not raise the limit |
| Uploads with 16 ids for each call | About 5,500,000/s | The same. The Go client and the volume servers batch their calls |
| Reads | None at the metadata nodes | The volume servers. Each has one `Sync` call in flight, and more reads share it as it gets slower. The highest rate that was tested on 600 servers is 257,000/s, below the reference cluster's 800,000 |
| Full reports after all servers reconnect | About 64,000 replicas/s for each metadata node; 8 s for the reference cluster with three nodes | A fixed budget, which protects the latency of assigns |
| Return of a metadata node that needs a snapshot | 13 to 22 s for the reference cluster | The download, at up to 200 MiB/s, and the load |
