# Bulk deletes

## Problem

Since 0.3.0 a delete waits for two catalogs, and costs about as much CPU as a small upload. Only uploads were paced in an overload, so a purge took their
share of the processors and of the 1,024 HTTP requests in progress. With about 35,000 deletes a second on six servers that were killed in turn, three of four runs failed 15 to 32% of the uploads.

`make test-purge` reproduces that with the cluster on four cores.
It sends uploads and reads at 40% of their measured capacity, and deletes at 200% of theirs, for 18 s, while each of six servers is killed once.
The deleting caller ignores `Retry-After`. The data was on tmpfs. Other jobs kept the load average of the 32 cores at 50 to 145, so no latency here is precise.

## Direct HTTP

| Change | Requests/s, deletes/s | Failed uploads | Failed reads | Successful deletes |
|---|---|---|---|---|
| None | 7,600, 29,000 | 34,664 | 23,612 | 62% |
| Lazy handling of refusals, and deferred tombstones | 8,000, 30,000 | 4,070 | 12,501 | 53% |
| Also at most 128 deletes in progress | 8,000, 30,000 | 0, 0, 0 | 0, 2, 0 | 18 to 23% |
| 32 instead | 8,000, 30,000 | 0 | 0 | 8%, and no lower latency |
| All changes off, alternating with the next row | 6,000, 25,000 | 56, 239, 45,488 | 449, 681, 37,574 | 44 to 69% |
| All changes, with those of the next section | 6,000, 25,000 | 0, 0, 0 | 0, 0, 0 | 13 to 23% |
| The same, at a load average of 145 | 8,000, 25,000 | 47,645 | 31,877 | 9% |

The two failed reads match a fault of `smalti bench`, fixed before the third run: it retried at a random replica, so about one read in a thousand chose the dead server every time.
With the Go client deleting, two runs failed nothing, and one with all changes off failed 7 reads.

The price is peak throughput. Deletes alone reached 7,500 to 9,400 a second in the alternating runs, against 9,500 to 13,100.

## Through a gateway

The guess that a fixed limit suffices was wrong. Uploads from a pool of 512 connections are a closed loop too, and the gateway spent much of its CPU on 17,000 refusals a second.

| At about 8,000 requests and 25,000 deletes a second | Failed uploads, of about 72,000 |
|---|---|
| A fixed limit | 33,126, 1,480, 72,052 |
| A limit that falls while other requests wait for a thread | 71,829 |
| A fixed limit, and refusals that take 700 ms | 7,162 |
| Both | 0 |

Three later runs with both, at the measured rates, failed 0, 684 (load average 113) and 0 uploads. In two of the four, only 7% of the deletes succeeded, below the test's 10%.
The gateway is not pinned, and competed with the other jobs. The next section has runs on idle cores.

## A fixed limit refused deletes that the cluster could serve

The limit of 128, which fell to 16 while goroutines waited for a thread, was tuned on four cores. On 32, `make test-faults` deletes 40,000 files a second on six servers, which needs 130 to 330 in progress at each.
Deletes took up to 10 s from its fifth second on, and a closed loop reached 44,000 a second over HTTP, against 79,000 for release 0.3.0.

A volume server now admits as many deletes as it has ended in 100 ms, and at least 128. On four cores that is about the old limit, and by Little's law a purge adds about 100 ms on any hardware.
The limit falls only while deletes wait [and some succeed](bugs/backlog-of-deletes-is-served-out-of-order.md), by half in 0.8 s, so it survives an outage and the backlog after it. Only a gateway still yields by its saturation.

A server that has just started has no measurement. With 128, five deletes of the backlog after a crash of all nodes took 1.1 s, so it starts at 512.

| `make test-purge` on idle cores, one run each | Failed uploads and reads | Successful deletes: HTTP, Go client, gateway | Longest upload, s |
|---|---|---|---|
| A start at 128, and a gateway's limit falls to an eighth | 0 | 32%, 33%, **7.8%, below the test's 10%** | 1.6, 1.1, 0.5 |
| A start at 512, and it falls to a quarter | 0 | 35%, 31%, 23% | 1.2, 1.3, 0.2 |

The gateway's second run measured lower capacities, and so had 39% fewer requests, since other work had begun on the machine.

## While a replica is down

Commits and the calls to replicas were already batched. A further batch for each volume had raised 64,000–76,000 deletes a second only to 66,000–85,000 in a prototype, and was not built.
But a refusal undid the batches: each delete repeated its call alone, and then looked up its volume. Both now wait until the other replicas have had 175 ms to form a quorum, so 100 queued deletes make one call to a refusing replica.

| CPU of the other nodes for a delete, at 5,000 a second, in two runs | All up | One paused | One killed |
|---|---|---|---|
| Before | 946 and 661 µs | 956 and 826 | 946 and 882 |
| After | 681 and 934 | 704 and 909 | 660 and 864 |

The runs differ more than the states do.

## One sync for a delete

Only the catalog's sync is promised. The store added a record and a checkpoint, which nothing shares in a sealed replica.
For 240 deletes, one every 150 s as at the customer's site, the store now syncs 20 times instead of 480. With the catalog's, that is 1.08 syncs for a delete instead of 3.

| Option | Why not |
|---|---|
| Defer the keys above the store | Garbage and file counts lag by an hour, and with them compactions and drops |
| Write the record, and delay only the checkpoint | Every replica then has a log tail, so every start replays, recounts and checkpoints all of them |
| Write no record | Recovery trusts the totals of a checkpoint at the end of the log, which a torn checkpoint would falsify |
| **Defer batches of only tombstones inside the store** | Chosen. The statistics count them at once, and any other write or a compaction includes them |

After a restart, the comparison with the metadata writes what was deferred. Meanwhile the catalog has the disk's only copy of such a tombstone, for an hour instead of 10 s.
