# A commit in the log for every file

## Problem

An upload counts as saved only when its metadata is committed, and a deleted file must never return. A store that tracks
only volumes cannot tell a replica that missed a file from one that is right to lack it, or a stale disk from a current
one. But there are 4 billion files, 40,000 new ones a second, and every node holds all of the state.

## Options

| Option | Memory at 4 billion files | Verdict |
|---|---|---|
| Volumes only; replicas compare indexes | none | A 404 cannot be proven, and an upload that reached two replicas but was never acknowledged looks saved. Not built |
| A Go map per volume, key to one byte | 11.6 bytes per file measured on 13 million, so 46 GB | Too large, before any holder or size |
| Rows in an embedded key-value store | little, but disk reads | Lookups and snapshots would wait for a disk, and its background threads rule out the deterministic simulator. Not built |
| Bitmaps over dense keys | 1,585 MiB of live heap measured, with 300,000 volumes | Chosen |

Bitmaps have a second merit: setting a bit is a join. Commits and deletes need no order, so they are acknowledged as soon
as their slot is chosen, whatever a silent node's lane is doing.

On a loaded machine (`go test -bench . ./internal/metadata`, three runs), a commit costs its proposer's state machine 338
to 372 ns and adds 14 bytes to the log, and the state of a file is read in 43 to 56 ns without allocation. At 40,000
uploads a second that is 1.5% of a core and 0.55 MB/s.

## Details that changed on the way

**Plain bit arrays.** The first plan was one `[]uint64` per set. Keys are dense only if every granted key is used. Nodes
prefetch keys, a restart of a volume server discards them, and a load of assigns alone uses up a million a second. One
file at a high key would cost 2 MiB in each of five bitmaps. The sets store only the 1,024-key blocks that have a member,
for 6% more at full density. They grow by an eighth and not by doubling.

**Held sets.** Three more bits per file would take the bitmaps from 1 GB to 2.5 GB, so a sealed replica that has every
live file gets a flag instead. The flag was first planned as an ordered command, with the bitmap discarded one window
later. It is simpler as the top element of the held lattice: then it commutes with late reports, and needs no window.

**Commands.** A command names 64-bit words, not keys. A lone file costs 14 bytes where a key would cost about 9, but
neighbors share a word, and the scale test loads 4 billion files through the same command in 40 to 48 s.

**One snapshot record per volume** was wrong. Each replica status dirtied its volume, so a full report from 600 servers
made every node rewrite 1.1 GB of unchanged bitmaps in the middle of a reconnect storm. The bitmaps now have their own
record.

**Installing a snapshot** keeps the old state readable until the switch, which would need twice the heap. The new state
shares every unchanged bitmap with the old one, copy on write. With the collector at 100%, nodes stood at 3.2 GiB before
any installation. At 50% they stood at 2.4 GiB, and peaked at 3.4 GiB through three storms.

**Overlapping cache misses** in the apply loop of a full report, by reading all entries before locking any, gave 555 to
639 ns per status against 641 to 773. That did not justify three loops, and was dropped. A second attempt halved the
cost and was kept; see [full-size-metadata.md](full-size-metadata.md#full-reports).

## How it is checked

`TestEveryReplayEqualsSequentialExecution` generates logs that obey the window rule, and replays them with commutative
commands early and repeated, snapshots written late, and restarts. The result must equal execution in slot order. It found
that the count of live files was not reduced when a volume was discarded, so a restored node disagreed with a running one.
`FuzzRestore` ran for ten minutes on each of the two record layouts without a finding.
