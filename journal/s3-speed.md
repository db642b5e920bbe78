# S3 under load

## Problem

The goals were 40,000 small PUTs/s through the fault of any node, and against the best of MinIO, Garage and SeaweedFS: 5 times the rate for 4 KiB, twice the rate for a GET of 1 MiB and for a listing,
and half the CPU for a PUT of 1 MiB. The best figure was 8,200 PUTs/s, on a machine that other work saturated.

The timings here are from `test/s3load` on an otherwise idle machine with 32 vCPUs, with the old and the new commit in turn. Its host withheld 0 to 16% of the vCPU time, which moved rates by up to 40%. CPU times moved less.

## Roofline

Estimates from the profiles. A PUT of 4 KiB needs 7 µs for MD5, 20 µs for its two system calls, and three copies to disks. With batches of any size, five Pebble stores add about 15 µs each.
That is about 150 µs. It takes 530 µs with 512 connections, and 370 µs with 3,072, whose batches are larger. 40,000 PUTs/s thus need 15 cores, and the load needs about 5 more.
A PUT of 1 MiB needs 1.6 ms for MD5, and about 4.5 ms for four transfers over loopback and three writes. It takes 10.8 ms. Of those, 4 ms are two logs of five nodes that commit nearly every PUT alone.

## Changes

Each cell has three runs.

| Change | Figure | Before | After | Kept |
|---|---|---|---|---|
| Claim the ids of photos in batches | µs at the index and metadata nodes, PUT of 1 MiB | 5,950, 6,127, 7,338 | 4,095, 4,196, 4,576 | Yes |
| Concurrent lookups share a query | µs at the index, GET of 4 KiB | 87, 94, 98 | 42, 46, 49 | Yes |
| Rotate listings over the index nodes | Listings/s | 2,702, 2,810, 3,044 | 3,858, 4,094, 4,931 | Yes |
| Offer prefetched ids during their claim | PUTs/s, 3,072 connections | 30,379, 39,876, 41,482 | 38,553, 40,489, 40,956 | Yes |
| Cache recent rows at the applier | µs at the index, PUT of 4 KiB, 3,072 connections | 115, 123, 160 | 124, 126, 135 | No |

The second, third and fifth were timed in the same binary, but each affects only its own figure. The fifth also had the fourth.

- **The row cache was a wrong guess.** Seeks took 32% of an index node, and the cache answered those for claims and for the rows that every command reads. Its maps and their garbage cost as much.
- **The earlier ids gained nothing that these runs can show.** A profile under overload had the uploads making their own assigns and claims, because one prefetch ran at a time and waited for the index. The change removes that feedback.
- **A longer life for prefetched ids** was rejected: quotas and the revocation of tokens rest on the 200 ms.
- **A rotated listing costs 10 to 30% more CPU at the index,** probably because five nodes now wake their threads and share no read round.
- Not built: MD5 beside the transfer, and a fast path for `Expect` and percent-encoded paths. Parsing a request takes under 4% of the gateway's time, and the profile of small requests is flat apart from system calls (25%).

## Result

[S3](../docs/s3.md#speed) has the table. Against the best peer, the ratios are 5.9 for small PUTs and 4.7 for listings, which meet the goals. Small GETs (3.3), GETs of 1 MiB (1.2) and the CPU of a PUT of 1 MiB (0.55) miss them.
With 32 connections, the servers use half of the cores for GETs of 1 MiB, so latency probably decides: a read round of the index, then one of the metadata, then two transfers.

## Faults

At 20,000 PUTs/s on one disk, none of the nine faults failed a PUT. At 30,000 and 40,000, every run had one period of 12 to 36 s with failures. The errors that were printed, in an earlier run, were `SlowDown`. It began at different faults, and once before any.
In those periods the machine was 27 to 59% idle, tasks waited for I/O for 12 to 36% of the time, and calls took 116 to 445 ms. A gateway admits 2,048 requests, which at 20,000 a second each allows 100 ms.
The first guess, that the load's own reconnects after a 503 sustained the overload, was wrong: keeping the connections changed nothing.
`TestSlowSyncsFailNoPutAtAnIdleGateway` shows that limit refusing PUTs at such latencies, as an expected failure. It takes the slow syncs as given: why the disk has such periods is unknown.

On an idle machine with tmpfs, one run of `make bench-s3-faults` at `a4f3691` failed none of 40,000 PUTs/s. The p99 was 64 ms without a fault, 48 to 71 ms through the faults of an index or metadata node,
246 to 299 ms through those of a volume server, and 561 ms in the cold start.

## An overloaded index

The search for a congestion collapse found one, in another configuration than the one above. The Go client's limit sees only the upload, and a gateway stops counting a request after a second. So nothing bounded the wait
for the index but its 32 MiB of queue and the timeout of 10 s. Once a gateway's share of the index's rate is below its limit on requests, as with many gateways, the queue grows until each operation reaches the head at its deadline.
Small PUTs and deletes now run under a second instance of the client's limiter, which covers the claim, the upload and the command. Larger content stays counted against the memory limit until it is named.

`TestOverloadedIndexRefusesOnlyTheExcess` has the real handler and index client on a simulated clock, and an index that applies 400 operations/s.

| | Without the limit | With it |
|---|---|---|
| Saved of 8,000, in the second 10 s at twice that rate | 0 | 4,093 |
| Longest answer then | 10.4 s | 1.02 s |
| Failed of 560, 3 s after the return to 70% | 560 | 0 |

Rejected without building it: refusing by the age of the index client's queue. That comes after the upload, so each refusal would cost three copies and a delete.
