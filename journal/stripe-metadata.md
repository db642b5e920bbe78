# The metadata of encoded volumes

**Problem.** A volume in RS(10,4) lies on 14 disks instead of 3. Described like replicas, its shards would add 3 KB to each volume at every metadata node, and 4.2 million statuses to the
900,000 of a reconnect storm. The metadata also decides when an intact replica may go, so each new state is a way to lose files. [The layout](stripe-layout.md) has the bytes.

## What the log knows of a shard

| Option | State at 300,000 volumes | Reports in a storm | Outcome |
|---|---|---|---|
| A replica for each shard | 0.95 GB more (measured on a prototype) | 4.2 million more | Rejected |
| Groups, and a versioned digest of its stripes from each member | 55 MB more (estimated) | 115,000 more | Not built. It needs joined state for each member, and a withdrawal to discard it. A digest that differs does not say which volume is at risk |
| **Groups, and one absolute report in each heartbeat** | 76 MB more (measured) | None | Chosen |

The report says: "I have compared my disks with the log up to index *i*, and only these members lack shards". It is normally one integer, and is kept with the last heartbeat, so no
lattice, withdrawal or snapshot record was added for it. A stripe and a member each have the slot from which a report counts for them. A report of an earlier registration counts for nothing.

## States that were not built

| First design | Replaced by |
|---|---|
| The verifier sends the 14 disk tokens that it saw | A token is the slot of a disk's grant, so the state machine compares each with the slot of the begin |
| A retired stripe stays in the metadata until its shards are gone | A counter, as for replicas: a number that was issued and is neither active nor pending is removed. Restored metadata has not issued it, so its shards stay |
| Commands that create and delete groups | The begin of a stripe creates its group, and the last removal deletes it. No empty group can leak |
| A compare-and-swap on the volume's epoch for the activation | The stripe's random id. An unrelated change of the volume would have wasted 30 GB of work |
| A target's shards are checked against the stripes at its promotion | No stripe is activated once a learner has joined, so its set only shrinks |

A volume's epoch was rejected as the proof of a removal: a rebuild raises all epochs, and would have made every stripe that it missed look removed.

## Index replicas are not copies

Every quorum counts them like full replicas, and that is right for tombstones. It is wrong for content, since three of them read one stripe. The audit of the scheduler and the status found:

| Place | Would have |
|---|---|
| The end of a move | Removed the last full replica beside five absent shards |
| The rollback of a move | Removed a full learner that had the only content |
| Reservations, and the size of a move | Given a full replica 64 KiB, or an index replica 30 GiB |
| The choice of a target by utilization | Put all index replicas on the emptiest disk, which they never fill |
| Rebalancing | Moved index replicas without end, for the same reason |
| The usage of a collection | Freed its quota as its volumes were encoded |
| The size in a backup | Reserved a few kilobytes in the restore |
| The list of a server's disks | Forgotten a failed disk that had only shards |

The last three were found by a search for readers of sizes and counts, after the first conversion had passed its tests.

## Cost at the reference size

`make test-erasure-scale`: 600 servers with 12 disks, 300,000 volumes of 13,334 files, 270,000 of them encoded, in one process. The machine had a load average of 45 to 120 on 32 cores, so only the bytes are exact.

| | Replicas | Nine tenths encoded |
|---|---|---|
| Live heap | 1,594 MB | 1,670 MB, or 4.8% more |
| Full reports: statuses, bytes | 900,000, 15 MB | 900,000, 21 MB |
| Time to apply them, two runs | 1.6 s, 0.6 s | 1.2 s, 0.9 s |
| Listings after a restart of all servers | 127 MB | 848 MB |
| Time to encode them, two runs | 3.7 s, 1.7 s | 18 s, 14 s |
| One pass over all groups | | 46 ms, 52 ms |

The planner made 8,227 groups, and gave each disk 462 to 560 shards. Reports are admitted by their count, so a storm after a partition should last as long as before. It was not run on processes.

The members are repeated in each volume that a server lists, because its catalog needs them for a rebuild, and its reads must not wait for another lookup. That is the cost of a restart of all servers. They then also read
about 4.5 GB of bitmaps (computed), so the total grows by about a quarter. A partition causes only the reports. If that quarter matters, a page of volumes could name each group once; at 8,227 groups, though, a server's 1,350 volumes hardly share any.

## On processes

One run with 18 servers in six racks on tmpfs, at a load average near 90: `admin encode` converted 91 volumes of 8 MiB in 37 s, while none of 4,000 uploads and reads failed.
Small volumes are limited by the four concurrent encodings and by the heartbeats between the steps, not by their bytes.

## Wrong guesses

- The first placement sorted all 7,200 disks for each new group. A round took up to 1.2 s, in which that node created no volume. It now sorts once, and the longest round takes 136 ms.
- The listings were thought to be slow because each volume allocates its 14 members. A shared copy for each group cost 11 MB, and gained nothing: at 40,000 volumes, 1.2 to 1.5 s with it and 1.1 to 1.4 s without, in three runs each. It was removed.
- All sealed volumes were to be dated in the first pass after a finalize. That is 16,000 new epochs a second, more than the change feed keeps for a server, so all would have listed their volumes again. A round now dates 64.
- Popularity was to be the reads of the last hour. One scan of a volume, such as a backup, would then have undone its encoding. It is the least of six periods of ten minutes.
- With a zone and one more server down, the zone's shard was repaired first, and then the server's too. Silent servers now go first, which leaves the zone's shards alone.
- Deletes on full disks were taken to work as before. In 5 of 61 seeds with stripes they got 503 without end: failing compactions had used up the catalog's reserve, which had never mattered, since a full replica can put a tombstone into its store. An index replica has none.
- An empty volume was taken to be dropped. One with uncommitted files must stay, and had nothing to encode again, so its shards kept the deleted bytes (2 of 91 seeds). It now returns to replicas.
