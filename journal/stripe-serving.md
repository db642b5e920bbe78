# Serving an encoded volume

**Problem.** A volume server's rules for reads, repair, erasure and rebuilds assume that a replica's files are in its store. An index replica has none there, and its
conversion is the one feature that erases intact replicas. [The layout](stripe-layout.md) has the formats.

## Where the stripe joins a replica

| Option | Result |
|---|---|
| Under `storage.ReplicaStore`, so that `Open`, `Stat` and `ListKeys` fall through to the shards | Almost no caller changes, and that is its fault. Each would count three index replicas as three copies: the scrub would read the stripe three times, the repair would compare it with itself, and a verified index replica would define the volume's files in a rebuild. Not built |
| **Beside the store, at six call sites:** open, copy for a peer, size, comparison, repair, and digests for a retired replica | Code that was not changed sees an empty store. That is safe wherever an absence is no evidence |

The audit found two places where an absence was evidence. A disk with a full catalog stores a tombstone in the file's record, and "no record" counted as "a rebuild finds no copy".
An index replica would thus have acknowledged a delete, or permitted a drop, with nothing synced. It now refuses both.

Package `copystate` sees only the keys of the store. Otherwise a volume from before the commit marks would compare each encoded file with a local copy that does not exist, forever.

The map of an imported volume was to stay outside the stripe, so that it remains local. It would then be lost with the three index replicas, which are otherwise recreated from any shard.
It is in the stripe, and the read cache serves encoded files too.

## One attempt for each stripe

An encoder that restarts would build another image under the same id, since files were deleted meanwhile, and the blocks of both would be valid. So a shard is written once, and any failure
aborts the stripe. That made a delete during the encoding fatal, because it frees the encoder's copy: a volume with one delete a minute would never have been encoded.
The encoder now holds all its files open, as a download does, and reads the tombstones only after that.

The verifier polls the shards. A call from the encoder would have to outlast a quarter of an hour, or be repeated.

## Erasing a moved shard

Each source asks the current members for their shards before it erases its own. If a member moves from A to B and back, each of the two can see the other's shard, and both erase.
So a disk first marks its shard as absent, and then asks.

## Reads

A photo could be fetched in one call. A phone would then hold 8 MB at the index replica for a minute, and a decode ten times that. A download instead reads windows of 256 KiB,
as from a local disk, and its first call has the shard's server request the whole photo from the device.

The budget for hedges, one in 20 reads, was too small for a paused server: it has one data shard in ten, and each read without a token waited 2 s for the connection's timeout.
A read without a token now pings that server, and decodes if it is silent. The budget is left for slow disks, which are the sign of an overload.

`make measure-stripes` runs 18 production servers with RS(10,4) on a simulated clock. Each has a modeled hard disk: 5 ms for a seek, 180 MiB/s, requests in order. A message takes 0.1 to 1 ms. CPU time and bandwidth are not modeled.

| Cold read of 2.25 MB, median of 10 | Seeks | ms | Relative |
|---|---|---|---|
| Full replica, with its index cached | 1 | 19.8 | 1 |
| Stripe | 1 | 21.8 | 1.10 |
| Stripe, its shard's server stopped | 10 | 24.7 | 1.24 |

## Uploads beside background work

The same cluster takes 100 uploads of 50 KB a second, in an open loop, while it converts a volume of 574 MB at the default rates. The p99 is 15.4 ms without that work.
The guess was that the repair rate and the wait for an idle disk would suffice, as they do for the copy of a replica.

| p99 in ms during | Encoding | Verification | Rebuild of 1 shard | Of 4 |
|---|---|---|---|---|
| Each disk at its repair rate, in reads of 4 MiB | 17.6 | 36.3 | 31.9 | 22.2 |
| Reads of 1 MiB | 17.6 | 20.9 | 20.7 | 17.0 |
| **Also the verifier's own repair rate, one shard at a time** | 17.6 | 15.1 | 19.1 | 17.4 |

An upload waits for two of three replicas, which hides one busy disk. A pass over a stripe starts its reads on 10 or 14 disks at the same instant, so it hides none.
The last step lengthens the verification from 3.6 s to 28 s, beside 21 s of encoding. It also ends a flow of 450 MB/s into one server. The shortest phases have only 300 to 500 uploads, from one seed.

## Unthrottled

One volume of 255 files of 4.2 MB, 18 volume servers in six racks on one machine, all data in memory, RS(10,4). The runs alternate. Other work kept 42 to 64 threads runnable on the 32 cores, so the times are upper bounds.

| Seconds, and CPU seconds of the servers | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| SeaweedFS 4.18, `ec.encode` with its distribution of the shards | 6.5, 8.8 | 8.0, 9.8 | 8.6, 11.4 |
| **From `admin encode` to the end of the verification** | 3.1, 7.8 | 1.9, 8.0 | 2.3, 8.5 |
| Of that, encoding and verification | 1.2 and 1.5 | 0.6 and 0.8 | 0.8 and 0.9 |
| Rebuild of one shard of 107 MB | 0.85, 1.9 | 0.52, 2.4 | 0.60, 1.8 |

Three earlier runs, with 74 to 98 runnable threads, took 3.2 to 5.5 s. The gain is from parallelism, not from less CPU. SeaweedFS's `ec.rebuild` rebuilt nothing in this setup, and the cause was not found, so the last row has no comparison.

`make compare-erasure` at `a4f3691`, on an idle machine with 32 cores and one disk; 1.08 GB, in three alternating runs:

| Seconds | Encoding | Rebuild of a shard |
|---|---|---|
| Smalti | 5.82, 3.11, 2.89 | 0.90, 0.89, 0.95 |
| SeaweedFS 4.18, with shards on 1, 1 and 14 servers | 0.83, 0.96, 3.35 | 12.32, 2.36, 12.45 |
| Plain files | 0.91, 1.00, 1.03 | 0.28, 0.32, 0.29 |

## What the simulation found

| Fault | Result | Change |
|---|---|---|
| All disks are full | Other frames used up the catalog's reserve, and deletes got 503 | Three quarters of it are only for the tombstones of index replicas. That is about 2,700 deletes for each disk. A preallocated slot for each file would have no limit, but would be a second store of tombstones for every rebuild to read |
| A shard's footer is damaged, and its stripe is then replaced | Nothing said whose shard it was, so it stayed, with the bytes of deleted files | The first fix took the volume from the server's listing, and missed a shard that was damaged after its removal. The file name now has the volume and the stripe's number |
| One row is corrupt in too many shards while a retired full replica is down | That replica was kept, but its files got 503 | It offers the files that no replica can read. Index replicas copy those to their stores, and a re-encoding ends the damage |
| A manifest file is damaged under a running server | Only the next start noticed | The scrub reads it |

## What a review found

| Finding | Cause | Change |
|---|---|---|
| Three shards of RS(4,2) are truncated after the verification, and the last full replica is still erased. The files were lost | A server confirmed its shard from memory, so the proof was as old as the last scrub: up to 2.4 days | It reads the descriptor and the footer for each confirmation. Reading all blocks again would cost 1.4 times the volume; corrupt blocks are still left to the parity and the scrub |
| A retired replica seemed not to repair a stripe, although a test showed that it does | The one file that stayed unreadable had been saved 4 ms before its server crashed, so that copy had no commit mark | The digest in the stripe's header proves it too. If the header is in the lost block, nothing tells the copy from a failed upload's, and it stays unused |
| A restart of all servers started re-encodings, and could return converting volumes to replicas | Each server reported its shards as missing until it had read their descriptors, so every stripe seemed lost | It reports nothing until then |
| A popular volume of 1 GiB had not returned to replicas after five minutes, and the rebuild of one of its shards took three, at a load average near 300 | Three copies open 16 files each, all in one shard, and queued for its repair rate. Their calls are hedged to the other index replicas, which read that shard too, and time out after 5 s. Our first guess, that each part was charged twice, was true, but its fix did not end the stall | As between full replicas, a copy is charged only at its target |
| With a short `--encode-after`, a popular volume would be encoded as soon as it had returned to replicas | New replicas report no reads in their first hour | Its age starts so that it stays for three hours |
| The first prediction of a rebalance had 14 moves, and the run 22 | We blamed the prediction. The run was wrong: while the new disk was at its job limit, shards went to disks near the mean, and later on from there | A target must end nearer to the mean |

## Memory

Passes over a stripe held up to 830 MiB that no limit counted, beside a smallest default limit of 128 MiB.

| Option | Result |
|---|---|
| One semaphore for all passes, with batches of 256 rows | One verification needs 287 MiB, so it fits no small limit. A rebuild would wait a quarter of an hour for an encoding. Not built |
| A third part of the limit, beside uploads and reads | Clusters without stripes would lose it. Not built |
| **Each kind of pass has a part of the uploads' memory, and halves its batch until that fits** | Full batches from a limit of 6 GiB. With 128 MiB, a pass reads 32 to 128 KiB of each shard at a time |
