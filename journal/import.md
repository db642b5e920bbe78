# Serving the ids of SeaweedFS

Four billion URLs such as `3,01637037d6` must keep working, during a move of months and after it, with no more memory than native files.
A key of SeaweedFS has 64 bits and is sparse; ours has 24 and is dense. [Imported volumes](../docs/imports.md) describes the result.

## Where the files live

| Option | Why not, or why |
|---|---|
| A volume with SeaweedFS's id, and a map that is fixed at its seal | The first plan. But a volume is imported in several passes, over days, and any move, repair or recovery in between seals it. A later pass then has nowhere to write. |
| The same, with an unseal | Complete flags, the verified mark in the catalog, the dropping of tombstones and the rule that only the first three replicas vote all rest on a seal being final. Also, every "id at or above the counter is unknown" check would need an exception. |
| Ordinary uploads anywhere, and a map to their ids | No new volume kind. But a lookup by volume id has no replicas to return, so every read is relayed for ever, and `ls` shows the files as orphans. |
| After a seal, import the whole volume again and flip an alias | 30 GB for a few late files, and tombstones must be carried over while deletes continue. |
| **An alias for one or more parts** | Chosen. Parts have ordinary ids, so storage, replication, repair and the feed did not change. The usual volume has one part, and only the late files of the others are relayed. |

The state of an import is copied into each part's ordered state. The catalogs then carry it to a recovery with no new record. The reserved range and the old masters
ride on every volume for the same reason: as a flag of the metadata nodes they could differ between nodes, and as a setting that a recovery forgets, they would turn
forwarded files into 404s. Changing them raises the epoch of all writable volumes. Six such changes in 5 s at 3,000 uploads/s failed none; the slowest took 40 ms, against 32 ms without (one run each, on a busy machine).

`--first-volume-id` is in the initial snapshot, which the log's digest did not cover. Nodes with different values would have applied one log to different states,
so the value now seeds the digest.

## How a volume server learns of a new map

A `Sync` guarantees tombstones, but not ordered commands. Instead of adding a second kind of conflict to the feed, the importer deletes the previous map's file. Opening the
map is then the check that it is current. The previous map may be deleted only once two catalogs have the new one, or a recovery could find a pointer to a deleted file.

That costs a second `Sync` and a second open: 1.3 to 1.5 ms against 0.8 ms for a cached read, and 60% of the peak rate for files of 256 bytes. A profile showed no waste beyond those two reads.
Sharing one barrier between them would save about 0.5 ms, but must be passed through the native read path. A cold read of a photo takes over 10 ms, so it was left.

## Deletes

| Option | Why not, or why |
|---|---|
| Fail a delete while the old volume is read-only | Safe, but deletes then fail for as long as an old server is down or a last pass takes. |
| Record every forwarded delete in the metadata | 12 bytes each for the whole move, in ordered commands. The old cluster's `.idx` has them anyway, as it has the direct ones. |
| **Record only those that nobody else holds** | Chosen: the ones that the old cluster refuses, and those of files that are not imported yet. The list is never folded into the map, so a switch cannot lose a race against it. |

An overwrite after the switch races with a delete that has resolved the previous map. An ordered command cannot check a tombstone, which is commutative. Checking again on both sides
leaves a window in which the file is readable after a 202. Two publications with a state between them close it, but the guard does so with no protocol, for the space of one old version.

## Wrong guesses

- That a 404 from the old master means an absent volume. It also answers so after an election, and while the volume's servers are down. Only an id above its `MaxVolumeId` is now a 404.
- That a delete which gets 404 needs no record, since it is not acknowledged. Applications take it as done, and the next pass brought the file in.
- That all such deletes can be recorded. A job that repeats old deletes would fill the list of every volume for good, so recording ends once the import is complete.
- That an interrupted importer's garbage is its committed, unreferenced keys. Copies without a commit stay until their key is deleted, so the next session deletes all granted keys that no entry has.
- That `/vol/status` is a good check of a master's address. It lists every replica of the cluster.
- That a map could be opened like a download. It then shared the memory that slow readers can exhaust.

## Checks

`test/imports` holds a forwarded request at a stand-in for the old cluster while the volume is switched, and overwrites every file in 16 passes under reads and deletes.
Each of five deliberate bugs failed it: no guard, no second lookup after a forwarded delete, none after a forwarded read, the previous map kept, and the settings not recovered.
Forwarding was also tried with curl against SeaweedFS 4.18, with compressed, empty and chunked files, ranges, and a read-only volume.
