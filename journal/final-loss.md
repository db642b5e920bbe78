# A declared loss is final

## Problem

In 0.3.0, a disk that missed a rebuild registered like any other, and then merged its history into the rebuilt log: it repeated its tombstones, drops and import states.
`admin recover --declare-loss` printed nothing, asked for nothing, and fenced nothing. Four known issues followed from that merge. One was a permanent loss: a returning
disk repeated the tombstones of a lost import pass, which deleted a file that a later pass had imported. Each earlier fix had added a field to remember what a disk had missed.

## Decision

Only a rebuild merges histories. `metadata.DecideFence` is the whole rule, and [Absent and lost disks](../docs/loss.md) has the protocol. Fencing alone would undo the deletes
that only lost disks have, so it relies on volumes answering 503 until two replicas confirm them.

| Option | Outcome |
|---|---|
| Fence by the recovery count of the last declaration | A prototype of a few lines ended both import bugs. It cannot fence in a cluster that was never rebuilt. It remains for declarations by 0.3.0, whose count serves as a small epoch |
| A deny list of disks | It misses disks that no record names, and backups of surviving disks. The metadata also forgets a missing disk once its replicas are replaced |
| Epochs that reach the disks with every position | Rejected by reasoning. A partitioned server that heals between two steps needs no registration, so its listed disks would take the epoch and pass the next rebuild. Now a disk gets an epoch only from a call that names it with its grant |
| Epochs that count from 1 | An interrupted declaration that the log then loses leaves epoch 1 on a disk, which the next declaration reuses. Epochs now start from the recovery count and the time. A clock that steps back across a restore of the metadata can still repeat one, so each declaration also has a random id |
| Two commands | A waiver could then precede the sync of the minimum, and a loss of the metadata would readmit the disks after it. A third command ends the declaration |
| A server with only fenced disks registers with none | One code path less, but it would displace its own record. In a cluster of three, that record is the third replica of every new volume, so the return of a server would stop their creation |
| Check the positions of lost disks as before | After a restore of the metadata they have seen lost commands, so their return would halt every node although the operator had given those commands up |

A source of a rebuild is identified by its generation, and not only by its id. The first version admitted the original of a disk whose backup the rebuild had read, which is the same merge again.

The first plan took a server that had been killed 0.1 s earlier for a survivor, and the declaration failed at its second step. The plan now observes one liveness timeout first.

A restarting server looks like a lost one. Requiring a name for every absent server would repeat what the operator has just told the rebuild. So only a server that was heard
within the repair grace period must be named. That missed a server that is slow to boot after a power loss of the site, which no running process has heard.
Requiring its name only if a volume would keep no replica still gave up the others. Now every disk must be named, also a drained or fenced one, until the node has observed its absence for the whole period.

## Salvage

A second reader of the disk formats would have to repeat the replay of journals, the rebuild of indexes and the handling of bad sectors. `vfs.Overlay` instead runs the
storage's own recovery with its writes in memory. The cost is memory for each index that must be rebuilt.

In 45 runs on the stored disks of three releases, each with five files removed, truncated or overwritten, it exported 2,693 of 3,270 files and no wrong content. Five runs stopped
for lack of `--cluster-id`. Nine omitted files and still exited with 0: the recovery discards an index that is ahead of its log, which was the only evidence.
The indexes are now read before the recovery, and a replica without an intact index or catalog counts as incomplete. That includes one whose server crashed before its first checkpoint, as in all three stored clusters.

## Costs

- A server that misses a rebuild needs another rebuild, which is an outage, or is emptied and refilled.
- A declaration makes all earlier backups of single disks useless, except to `smalti salvage`. Salvaged files get new ids.
- A position grows by two varints after the first declaration, and each call that carries one makes one more comparison.
