# Rebuilding the metadata

With three metadata disks lost, 0.1.0 could never serve a file again: the secrets that verify the ids were only there.

## Where a replica keeps its volume's description

| Option | Verdict |
|---|---|
| A record in the replica's own log | Compaction must carry it over, and 0.1.0 reads an unknown record as tombstones |
| A file for each replica | 1,500 synced files on each server at the finalize |
| One appended file for each disk | Chosen. One sync before a replica's first file also stores the position in the history |

A sealed replica drops its tombstones when it is compacted. If a second replica is then absent and the third was away during the deletes, the files would return. The
catalog keeps them as one bit each, instead of 5 bytes in the replica.

## Which files were saved

Reading the digests of 12 billion copies would take hours on hard disks. A replica therefore notes when it has matched the metadata after its seal, and is then trusted. Only the
others are compared. A surviving node's held bits would save those reads too, but they may describe another copy of the disk, so they only break ties.

## Keeping old nodes out

The first plan put an incarnation into every message. An empty node has none and would have to adopt one, and an interrupted recovery would leave two groups that refuse each other.
The new log instead starts above all earlier slots and disk versions. An old disk is then a rolled-back disk, which the protocol already handles, and the activation needs no
agreement: a majority that got it brings in the rest.

Each recovery first drew a new incarnation, and accepted those that its sources had named. After two recoveries in a row, one test run left a server refused: its disk still had a
position from before the first. The incarnation now stays, and a counter tells the logs apart.

## Running volume servers

Their cursors, tokens, server ids and verified sets all refer to the old log. Invalidating each was a list that every later change would have to extend. They restart within the process instead.

## Time

300,000 volumes and 4.0 billion files from 600 simulated servers took 67 s, in one run on 16 cores of a shared machine. That includes 96 million digests of the 2,400 open volumes, and 2 s to find the
servers. It was not profiled.

## Replicas that were moved away

A file whose commit was lost unnoticed stays on a replica that is moved away. At first it counted there only as a vote, so a file that only such replicas had stayed at 404. The
replica now becomes the source of a move again.

## A copy is not a vote

"Two equal copies win" assumed that each disk had voted once. A disk that is restored twice can bring back a failed upload, which with the third replica's copy outvoted the saved content.

| Option | Verdict |
|---|---|
| Every disagreement is undecided | The ordinary loser of a race would make a saved file unreadable |
| Each catalog records its peers' tokens | Chosen for the disks of restarted servers, although it lags by up to 0.6 s |
| Ask the running servers what they have verified, and count only registered, current disks | Chosen. It also saves the reads of their open volumes |

Our first version rejected the tokens as no proof, distrusted every disk that had not registered since its start, and had a flag with which the operator vouched for them. Within minutes the outside check
found a race, a power loss and a recovery that left an id at 503 for good, and its volume at risk. That needs no restored disk at all, so it is far likelier than what the tokens miss.

The check then found a second one: a race that both uploads lost, in a volume that was sealed and then lost its third replica. Its copies used to be erased at the seal. The catalog now notes such keys, and they stay unsaved.

Writing the tests found three more holes:

- An absent disk got its held bits from a surviving node, but no generation. An outdated copy of it was trusted on its return.
- A repeated upload of the losing content got two votes and decided an undecided file. A sealed replica now votes only for a verified copy.
- A disk that returned with a tombstone that the recovery had not seen kept it to itself.

## The last deletes

A replica synced its tombstones with its next append or checkpoint, which in a sealed volume is after 10 s. Deletes are spread over all of a disk's volumes, so syncing each
replica would cost a sync for each delete. The catalog takes them all in one append, at most every 0.4 s. Device operations a second, with about 120 sealed volumes on a loop device (one run of 30 s each):

| Deletes a second | ext4, before | After | XFS, before | After |
|---|---|---|---|---|
| 0 | 5.0 | 5.3 | 4.4 | 4.2 |
| 1 | 4.7 | 7.4 | 4.6 | 6.7 |
| 50 | 35.9 | 44.0 | 33.0 | 39.9 |

The rest of the last row is the replicas' own checkpoints.
