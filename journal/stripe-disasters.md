# Encoded volumes after a disaster

**Problem.** A rebuild of the metadata takes a volume's files from the stores of its replicas. An index replica's store is empty, so the merge would have found no file, the scheduler would have dropped
the volume, and the drop would have erased its shards. The opposite mistake is as easy: a stripe has every file of the day of its encoding, and no tombstone.

## What each source proves

| Source | Proves | Does not prove |
|---|---|---|
| A catalog | The replicas, the stripe and its members, and the tombstones | That it is the newest, unless two of three are present |
| A manifest | That its keys were saved, and that no other key was live then | That they are still live |
| A shard | The secret, the manifest, and where this shard is | That the stripe was verified |

| Option for the manifest | Cost at 270,000 encoded volumes (computed) | Outcome |
|---|---|---|
| Every shard sends its descriptor | 3.8 million × 55 KB, or 208 GB | Rejected |
| Every shard sends the keys and the volume | 10 GB | Rejected |
| **Index replicas send the keys, and shards their ids. One descriptor is fetched for each stripe without a manifest** | 1.4 GB, as for full replicas | Chosen |

The keys of a manifest are kept apart from a replica's stored keys. As stored keys they would have been compared by digest, which needs an open replica and a working stripe, and counted as three copies.

Group ids are not kept. Catalogs know one id at different epochs, so each distinct list of members becomes a group.

## A present disk is not always a witness

The quorum of a rebuilt volume counted the replicas whose disks answer. That is sound for a full replica, whose store has tombstones too. An index replica without its catalog has none, and would
have confirmed the volume. If the voters with catalogs are no quorum, the others are now put on disks that do not exist. That needs no new state: the volume is unconfirmed, and a waiver ends that.

The first version exempted full replicas that still had files. A test that removed all catalogs then served a deleted file. The power had failed just after the conversion, and brought back the
three unlinked stores. The descriptor of the shards named exactly those replicas, and nothing recorded their removal.

A disk with only shards had no position to offer, so it passed for a new disk after a missed rebuild. It now counts as a disk with data. Every rebuild thus reads or fences each shard, and gives the id of a stripe
with live files to no other volume. That is why a drop now erases a shard in any later log; before, a shard whose server was down during a drop and a rebuild stayed forever.

## Fencing three lost index replicas

New index replicas need only the log and one shard. The old ones may be running beyond a partition, where they serve reads [without the log](outage-reads.md), so the new ones must take no delete yet.

| Option | Result |
|---|---|
| The shards refuse the old replicas | Not built. An old replica also serves from its read cache, so each read without the log would have to ask m + 1 shards. Members that were replaced during the same partition never learn of the fence, and add up to m + 1 over time |
| **The rule for any change of a replica set: deletes wait until an old address has applied it** | Nothing to add for lost disks, whose servers run. Three dead servers need `admin confirm-stopped`, and reads do not wait for that |

The test of the waiver found a gap between the two features. The application must repeat its deletes before the waiver, and the new replicas refused them, because the old ones were not fenced.
A declaration of loss already requires that the absent servers have stopped, so it now counts as that confirmation.

## Too few shards

| Waiver | Result |
|---|---|
| Drop the volume | With 5 of 14 shards lost, at least half of the files are intact in the other data shards |
| Delete the unreadable files | Only a read of every file can tell which they are, and the operator would never learn their ids |
| **Retire the stripe** | An existing transition. The readable files return to full replicas, and the others get 503 until they are deleted, like any file without a holder |

The state counts disks, and not the members' reports. A server has no report until it has read its descriptors, so a restart of the site would have made every volume wait.

## Salvage

A stripe is one more location of a copy, beside the replicas, so pins, marks and tombstones apply to it unchanged. Shards without any replica export the deleted files too. Refusing them would make the last
bytes of a volume unreachable, and exporting them silently would undo deletes, so the command reports the volume as `incomplete` and exits with 1.

## SeaweedFS's erasure-coded volumes

The importer sees the shards as one more replica: an `io.ReaderAt` that maps or decodes the bytes of the former `.dat` file. So its comparisons, conflicts and resumption needed no change.

| Guess | Found with SeaweedFS 4.18 | Consequence |
|---|---|---|
| A delete reaches the file's data shard and all parity shards, as in older source | Each of two deletes was in the `.ecj` file of one server, and in no `.ecx` file | All copies of both files are merged, and a missing shard gets a warning even though it can be decoded |
| The `.ecx` file is the index | It omits the keys that were deleted before the encoding | An earlier import of the replica would have kept serving those files. The gaps between the listed needles are scanned, which restores the counts of the `.idx` file |
| Every server has the `.vif` file | The encoding server had none | The layout follows from the size of the shards alone |

Treating the volume as read-only would switch it in the first run. It still takes deletes, though, and nothing can stop them, so the operator has to ask for the switch.

A volume of 11 GB from SeaweedFS 4.18, which has a row of 1 GiB blocks, passed every checksum in a dry run: in 11 s with all shards, and in 94 s without four data shards. The shards were in memory, the load average
was about 100 on 32 cores, and each ran once. Its files of 100 MB are the worst case, since a file above 16 MiB is decoded three times: for the readahead, for the check that precedes a repair, and for the upload.
Each decode also allocated its ten rows. With pooled rows, `BenchmarkDecodeShard` on one core went from 350 to 570 MB/s to 1,080 to 2,040 for reads of 32 KiB, and from 340 to 520 to 250 to 1,140 for 1 MiB,
in three alternating runs at a load average of 85. The large volume was not run again.
