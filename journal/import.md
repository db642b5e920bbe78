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

At first each of the two opens waited for a `Sync` of its own. They now share one barrier, which `Replica.OpenAfter` takes as a parameter. Three alternating runs of
`BenchmarkMillionFiles` on an idle machine, with no other change:

| Imported reads | Two barriers | One | Native, in the same runs |
|---|---|---|---|
| A second, 256 at once | 66,244; 68,257; 66,067 | 97,368; 101,504; 88,566 | 104,094 to 110,987 |
| Median alone, µs | 1,243; 1,238; 1,284 | 812; 739; 902 | 689 to 783 |

A cold read costs two more device reads, the map's index entry and the map, which storage fetches whole: 790 KB for 13,333 files. With 200 operations and 180 MiB a second, that is 14 ms.
Reading only the page would save 4 ms of it. It was not tried: of a server's 1,500 maps, each is read a hundred times as often as any one of its pages, so the whole map probably serves the next reads.

The 210 bytes for each volume at a metadata node are mostly the `ImportState` message. A compact copy might halve them, 30 MB at 300,000 volumes, but needs a conversion at every use. It was left.

## Deletes

| Option | Why not, or why |
|---|---|
| Fail a delete while the old volume is read-only | Safe, but deletes then fail for as long as an old server is down or a last pass takes. |
| Record every forwarded delete in the metadata | 12 bytes each for the whole move, in ordered commands. The old cluster's `.idx` has them anyway, as it has the direct ones. |
| **Record only those that nobody else holds** | Chosen: the ones that the old cluster refuses, and those of files that are not imported yet. The list is never folded into the map, so a switch cannot lose a race against it. |

An overwrite after the switch races with a delete that has resolved the previous map. An ordered command cannot check a tombstone, which is commutative. Checking again on both sides
leaves a window in which the file is readable after a 202. Two publications with a state between them close it, but the guard does so with no protocol, for the space of one old version.

### Four deletes that a review found lost

The rule that came of it: a delete holds against every later pass, or it gets 503. That includes a 404, which applications take for success.

| Delete | Fix | Rejected |
|---|---|---|
| While one pass removes the entry, and a later one revives it. The importer's own tombstone on the file hid the client's | The removed entry keeps a guard. After publishing, the importer reads the tombstones again, and drops the guards that have none. A delete looks the volume up after its tombstone, so one of the two sees the other | Keeping the guard for good retains deleted content. Recording every delete while a lease is held would need no guards at all, but a server with the previous map could then serve a file after its 202 |
| In a volume whose import has not begun, without forwarding | 503. The volume's lookup returns servers with a flag, since a delete starts with that lookup; the public lookups turn the flag into 404 | A record would create a part for any mistyped volume id |
| Past 4,096 records | 503 | |
| Forwarded and accepted, after a pass with `--switch` had read the file | The lease says that it may switch early, and forwarded deletes are recorded while it is held | Recording during every pass would use up the records that a read-only volume needs |

The two 503s would be permanent for a volume that never comes, or was imported from a stopped cluster and never marked read-only. So `admin finish-import` ends them. `forward --stop` cannot mean that, since it also serves a rollback.

## Wrong guesses

- That a 404 from the old master means an absent volume. It also answers so after an election, and while the volume's servers are down.
- That an id above the master's `MaxVolumeId` was never issued. A restarted 4.18 master is the leader with no such field until its volume servers return, so every old file got 404. A stand-in could not show that. Unknown volumes now always get 503.
- That a cached server's 404 is good enough while no master answers. A server that has lost the volume answers the same.
- That JWTs need the old cluster's signing key. Its master returns the token for a delete in the reply to `/dir/lookup?fileId=`.
- That the delete token of a redirect could name a file by 24 bits of its key. Snowflake keys of four minutes share their top 24, so it now has a hash of the whole id.
- That a delete which gets 404 needs no record, since it is not acknowledged. Applications take it as done, and the next pass brought the file in.
- That all such deletes can be recorded. A job that repeats old deletes would fill the list of every volume for good, so recording ends once the import is complete.
- That an interrupted importer's garbage is its committed, unreferenced keys. Copies without a commit stay until their key is deleted, so the next session deletes all granted keys that no entry has.
- That `/vol/status` is a good check of a master's address. It lists every replica of the cluster.
- That a map could be opened like a download. It then shared the memory that slow readers can exhaust.

## Checks

`test/imports` holds a forwarded request at a stand-in for the old cluster while the volume is switched, and overwrites every file in 16 passes under reads and deletes.
Each of five deliberate bugs failed it: no guard, no second lookup after a forwarded delete, none after a forwarded read, the previous map kept, and the settings not recovered.
Forwarding was also tried with curl against SeaweedFS 4.18, with compressed, empty and chunked files, ranges, and a read-only volume.
A second trial did so with `jwt.signing` set, one old server down, and all of them down with a restarted master, and then through the switch and `finish-import`.
