# An index of the keys in use

## The problem

The first index was an array of 16 bytes for each key. Abandoned ids and the prefetched keys that a restart discards cost as
much as files, and a deleted id kept 20 bytes for the life of its volume. The random fault check abandons ten ids for each upload.
After it deleted 80% of the data, the disks held 5.2 to 6.1 times one copy of the rest, against a limit of 4.5.

Reading the code showed two more faults. One unreadable index page failed every scan, and so the repair, scrub and compaction of
that replica. And a corrupt entry was fetched from another server, although its record was intact on the same disk.

## Options

| Option | Why not |
|---|---|
| Keep the array, and pack sealed replicas by rank in a bitmap | The first plan. It still costs a bit of disk and memory for each abandoned key, does nothing for open volumes, and leaves two formats to test |
| An immutable sorted file, rewritten at each checkpoint | One delete rewrites 240 KB for a volume of 15,000 files, and 110 MB for one of 7 million |
| One such file for each 65,536 keys | Up to 256 files for each replica, and a manifest to notice a missing one |
| **Sorted blocks of one sector, with their directory in memory** | Chosen. The others were rejected without being built |

A block is overwritten while its entries fit, so a delete still writes one sector. A block that overflows is replaced by
appended ones, so the previous header stays valid and a checkpoint still needs one sync. The file is rewritten when a quarter
of it is waste. Values have a fixed width, so that a move or a delete always fits.

## What it costs

200,000 files with consecutive keys, random lookups in the page cache, three alternating runs on 18 cores of a shared, busy machine:

| | Array | Blocks |
|---|---|---|
| Lookup, µs | 1.28, 1.27, 1.45 | 2.13, 1.85, 2.41 |
| Bytes for each file | 16 | 18.8 |
| Bytes for each unused key | 16 | 0 |
| Memory and start-up reads, bytes for each file | 0 | 0.25 |

The lookup is still one `pread`, but it copies and verifies 512 bytes. An upload above the highest checkpointed key reads nothing.

After 6 minutes of random faults (seed 7, 1,000 scenarios/s, volumes of 4 MiB) and the deletion of 80% of the data, the disks
held 3.37 times one copy of the rest.

## Tombstones

A workload that deletes 144 million small files would have kept 5 bytes for each on every replica. But the metadata's bitmap is
the authority, and the server already survives the loss of its tombstones, since a disk can be rolled back. So the
compaction of a sealed replica drops them, and the comparison with the metadata adds one only where a record remains. An open
replica keeps them, because there they stop a late upload from taking space.

## Damage

An unreadable block is rebuilt by reading the replica's log, while every other key is served. Treating its keys as free and letting
repair fetch them would have been less code. But compaction would then destroy those records, which may be the last
copies. The rebuilt entries go to a new file, because a write of 512 bytes to an unreadable page fails too.

The rebuild would have hidden a missing sync from the crash test: a torn index now heals, and every file reads back. That test
therefore fails on any rebuild that it did not provoke.

A review found that compaction could drop a record with a corrupt header from a complete sealed replica, which is never compared
again, so the copy stayed missing. Storage now leaves a hint that starts a comparison. The first version set the hint before the
change was visible, and a comparison in between would have missed it.

## The disk's identity

A disk with both identity files corrupt stopped its server, and the fault schedule can do that. Starting as a new disk would
discard a whole disk over two sectors, so each index header now has a copy, which is verified by the salt that it holds. Only
without any copy does the directory become a new disk. Its files are then renamed, not removed.
