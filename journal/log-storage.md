# The log's disk: write-ahead log, snapshots and transfer

## Problem

The state is up to 1.5 GB in 300,000 volumes. It must be saved without stopping commits, restored within 10 s, and copied
to a node that was away, while the log stays bounded. A node must also know when its disk has forgotten a vote. The formats
are in [wal.md](../docs/formats/wal.md) and [snapshot.md](../docs/formats/snapshot.md). Unless a figure is given, an
option below was rejected by reasoning and not built.

## Torn write or corruption

Cutting a log at its first bad checksum drops acknowledged votes if the damage is in the middle. Here one group commit is
one frame, synced before the next is written, so only the last frame can be torn. Any valid frame after a bad one proves
corruption. That left damage to the last synced frame, which looks like a tear. A 12-byte mark, written after each sync and
not synced itself, covers that case unless the mark is lost too. Then the peers' record of the node's write position does.
A test flips a bit at every offset, and requires corruption or all the records.

Repairing single records from peers was rejected. Recovery from an empty disk has to exist anyway, so a corrupt disk becomes
an empty one by creating a directory. That is atomic, and keeps the evidence.

## Snapshots

| Option | Verdict |
|---|---|
| The whole state each time | 1.5 GB for every few MB of log |
| A file for each volume | 300,000 files to sync, open at start and transfer |
| Layers of changed records, merged by the log | Chosen. The state machine has one mode ("what changed"), and immutable files named by their hash make a transfer resumable with no bookkeeping |

The cost: layers differ between nodes, so a download that moves to another peer starts again. The order of peers is therefore
fixed, so that a restarted receiver returns to the same one.

The receiver pulls one chunk at a time. A pushing sender would need flow control and a queue for each peer.

## Replacing a node

A membership change through the log was rejected: the lane count never changes, only an address does. Every message carries
its sender's address, and a peer adopts it once the old one has been silent for 2 s. Nothing is stored, so there is nothing to
get stale. Safety does not depend on it, because the replacement recovers like any empty disk.

## Bugs found

- **An unbounded log during a slow download.** A node that downloads a snapshot keeps voting but cannot truncate. It now
  stops voting after 512 MiB. Found by reading the code against the promise.
- **Log output on the node's goroutine.** A log file on a stalled disk would have blocked read rounds and timeouts. Found
  while looking for the cause of a 2.8 s freeze after a partition. The disk was the wrong guess: with two nodes' disks stalled
  for 3 s at a time, the longest commit took 78 ms. The cause was stale read requests ([rpc.md](rpc.md)). The node now reports
  its own stalls, and whether it was busy.
- **The first model of disk loss violated agreement.** A recovering node told its peers its new incarnation, but their votes
  did not carry it, so a leader counted a forgotten vote. The code had the rule and the model lacked it. It is now the variant
  `BUG_REPLY_WITHOUT_INCARNATION`, which Spin refutes in 23,735 states.

## Fuzzing

Ten minutes each, with two workers, found nothing: 4.5 million inputs to the write-ahead log, 8.4 million to manifests and
layers, and 5.8 million to transfer messages and batches (`make fuzz-log`).
