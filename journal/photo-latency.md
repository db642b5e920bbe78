# The tail and the CPU time of photos

"Separate machines" are those of [commit-cycle.md](commit-cycle.md): 12 volume servers of 4 cores with capped disks, here with 5 metadata nodes of 2 cores
and 6 load hosts of 3. Their network is tunnelled, with BBR and a round trip of 1 to 3 ms that rises to 20 under load. Other work on their hosts varied.

## Copies and checksums

For one uploaded byte, without TLS, on all three servers:

| | Before | After |
|---|---|---|
| Copies from and to sockets | 3 and 2 | The same |
| Copies to a staging buffer, in a backlog | 3 | 0 |
| Copies to the page cache, without a backlog | 3 | 1.7 on average |
| CRC-32C | 4 | 3 |
| HighwayHash | 1 | 1 |

[large-records.md](large-records.md) found that a direct write from the caller's buffers costs more than a copy. Those were small pages. The
[pool](buffer-pool.md) now receives into huge pages, and padding moves a payload to a page boundary, so the device reads it in place. The padding is 2 KiB for a file on average.

That entry also cached all three copies of a new photo, because it is read soon. But an HTTP client reads from the server that it uploaded to, and the Go client from
one that the key picks. Its order of the replicas depended on how it had learned them; now it sorts them, and the other replicas bypass the page cache.

One busy machine, 12 volume servers, HTTP without TLS, 48 in flight, runs of 1.6 s; exploratory. The changes were measured only together.

| CPU for a MiB, ms | Volume servers, user | System | Metadata nodes |
|---|---|---|---|
| Files of 1 MiB, before | 2.4; 2.4; 2.2 | 3.6; 3.3; 3.1 | 2.9; 2.2; 2.5 |
| After | 1.6; 1.4 | 2.9; 2.9 | 2.5; 2.4 |

In the profile, `memmove` fell from 12% to under 1%. What remains is the kernel's copies from and to sockets and its zeroing of pages (27%), the
checksums (8%), and the metadata nodes (a third). A third of SeaweedFS's CPU is not in reach by removing copies.

## The p99 at 66 photos/s

**On separate machines it is worse than 0.1.0's, and we did not fix that.** In a typical second, the slowest upload takes about 170 ms against 135. The likely cause
is still that 0.1.0 writes while it receives, and one record is written after its last byte. We did not confirm that.

Without the tunnels there is no difference. On one idle machine with TLS, and 12 loop devices in memory that have the same cap, runs of 15 s gave 24.3, 23.8 and 24.2 ms, against 21.6, 25.1 and 24.9 for 0.1.0.

Traces of the photos over 5 MB showed that their median spends 60 to 100 ms on the way from the client, and 20 to 30 ms more on the votes. In the tail, the votes took up to 460 ms.

| Tried, in runs of 20 s one after another | Median of the hosts' p99, ms | Retransmissions |
|---|---|---|
| No change | 294; 252 | 517; 227 |
| All copies direct | 242; 194 | 511; 334 |
| That, and CUBIC | 164 | 433 |
| All copies direct, and send buffers of 512 KiB | 163 | 12 |
| Those send buffers alone | 188 | 25 |
| Those send buffers, and direct writes as they are now; 20 minutes later | 306; 181; 287 | 48; 30; 78 |
| That, and receive buffers of 512 KiB | 249; 282; 282 | 20; 16; 51 |

**We took the first five rows for proof that bursts cause the tail, and limited the send buffers. It was noise.** A later run drew the buffer at random for each upload:

| Photos over 4 MiB, about 400 each; ms at the coordinator | p50 | p90 | p95 | p99 |
|---|---|---|---|---|
| The kernel's tuning | 103 | 168 | 186 | 285 |
| 512 KiB | 104 | 169 | 197 | 292 |
| 1,280 KiB | 99 | 154 | 174 | 275 |

The limit was removed. On such machines, draw the arms within one run.

## Files of 64 KiB

A sync is four device operations, so a disk commits 50 times a second, and 80% needs 46 files in each cycle. With 384 in flight, an upload would have to return in 41 ms.
**With the cap removed, the same machines reached only 61 and 63%,** at a median of 50 ms. So the limit of that closed loop is the machines and their network, and no change of the pacing was tried.

## The last series

Commit `5ad1fc7`, alternating with 0.1.0; 10 s each, and 20 s for the p99. In MB/s unless stated.

| | Smalti | 0.1.0 | SeaweedFS |
|---|---|---|---|
| Photos, 144 in flight | 738; 746; 758 | 470; 476; 484 | 157; 309; 291 |
| ... Go client | 685; 733; 745 | | |
| ... gateway | 619; 743; 681 | | |
| 400 KiB, 384 | 715; 713; 737 | 252; 257; 246 | 327; 383; 329 |
| 64 KiB, 384 | 438; 422; 440 | 269; 266; 265 | 185; 230; 202 |
| 64 KiB, 768 | 563; 513; 590 | 388 | 141; 273 |
| 10 to 200 KB, 384 | 422; 473; 417 | 284; 255; 244 | 198; 236; 222 |
| 60% of those, 39% photos and 1% of 20 to 60 MB, 240 | 735; 768; 786 | 522; 529; 518 | 51; 191; 194 |
| 66 photos/s: p99, ms | 247; 255; 418 | 188; 189; 145 | 493; 334; 429 |
| Saturated photos: CPU for a MiB, ms | 13.9; 12.7; 12.1 | 21.6; 18.5; 17.7 | 33.8; 27.4; 31.5 |

- A rate can exceed 755 MB/s, probably because the third copy lags behind the reply.
- No upload to Smalti failed, and one to 0.1.0. Up to 240 of a run failed for SeaweedFS.
- SeaweedFS's first two runs, and 0.1.0's with 768, are from a series just before. In its third run, SeaweedFS used only 7 of the 12 disks. [An earlier series](commit-cycle.md#on-separate-machines) favored it more.
- That series just before was stopped to test the send buffers, with which it ran. Its p99 was 528 and 452 ms. Some of its uploads failed when the script replaced the cluster under them.
- The Go client and the gateway were not changed for this. Their earlier 75 to 81% were single runs. One exploratory run of the Go client had 81% again, after other loads on the same cluster, and one set of disks was mostly idle.

## Slow clients

`test/slowclients --sources 127.8.0.0/16 --ramp 10s --duration 34s` on one idle machine with flash. The server had 8 cores and the memory limit of 16 GiB. Fast clients sent 200 requests/s of 4 KiB to the three servers.

| p99, idle → loaded, ms | Uploads | Reads | Slow transfers failed | Peak resident |
|---|---|---|---|---|
| `22f1d6b` | 4.5 → 11.0; 4.3 → 15.5; 5.2 → 15.1 | 2.1 → 4.6; 2.1 → 4.2; 2.4 → 4.3 | 0 of 29,469 | 4.5 to 4.7 GiB |
| `5ad1fc7` | 4.6 → 10.3; 4.9 → 12.3; 23 → 30 | 2.2 → 4.1; 2.3 → 4.0; 13 → 9.5 | 0 of 30,431 | 4.6 to 4.8 GiB |

The host took processors away during the last run. An earlier build of this change had 3.5 and 5 times the idle upload p99 on such a machine, so the gain over `22f1d6b` is not established.
On a machine with a load average of 100, the limit on handshakes refused thousands of the phones.

On separate machines, the server's 4 cores were saturated when the tunnel carried 375 MB/s out of the 900 that the load needs; the server itself used 1.6 of them.
At 100 KB/s, 70 and 78% of the attempts failed, in the logged cases as refused handshakes. At 50 KB/s 7% failed, and at 25 KB/s none of 2,825.
One of those runs reported 42 wrong answers. Its generator had outlived the cluster by 10 s, and an empty one had started at the same addresses.

## Faults

At `be85cfa` or just before, on one machine, one run each:

| | Failed |
|---|---|
| Rolling restart of six servers, under uploads of 120 s and of 20 KB | 0 of 181, and 0 of 36,259 |
| One server of six is paused, killed, or limited to 50 Mbit/s, under uploads of 20 KB to 40 MB at the others | 0 |
| 800 slow uploads, or 4,200 slow downloads, beside fast clients | 0 of the fast requests |
| 5 GiB, while each other replica is paused and later killed (`5ad1fc7`) | Saved |
