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
