# Refusing conflicts between old replicas

## Problem

After a vacuum, [two histories leave the same disks](bugs/import-undoes-lost-request.md): one replica has lost a delete, or the other the upload. Release 0.3.0 decided by majorities, clocks and the highest key,
and could undo an acknowledged request. Its history had four maps for that (`Absences`, `StaleAbsences`, `LostKeys`, `Rejections`), each added by a bug fix.

## Decision

The history has one map: how each replica differs from the imported map. The map changes for four reasons only.

1. The key is new. Its bytes are kept, and the vacuumed replicas that lack it get a difference.
2. Before the cutover, neither replica was vacuumed, one has higher counts, and the append times do not dispute that. This only copies the likely result early: the other replica remains a difference.
3. All replicas have the same new result, and show a sign of a later request.
4. The operator has chosen, with `--live-ids` or `--prefer-replica`.

Any other difference prevents the cutover. It is refused only once all replicas are read, because during a routine vacuum each one differs until the last has been read.

| Option | Why not |
|---|---|
| Refuse at the first replica that differs | It [stopped ordinary migrations](bugs/routine-vacuum-stops-import.md), and the exit code depended on the order of the hosts |
| Two replicas overrule one | SeaweedFS syncs nothing, so one power loss can take a request from two |
| Compare counts at equal revisions above 0 | Replicas are vacuumed at different times: X, vacuum, Y, Z has three writes, and X, Y, Z, W, vacuum has one |
| Keep no differences, and repeat all passes after any change | The replica that changed cannot be told from the one that conflicts, so two hosts undo each other |
| Raise an entry's stamp to the highest revision, as 0.3.0 did | Whether an unvacuumed replica is provably behind then depends on the order of the hosts. The stamp now keeps the lowest |
| Let `--prefer-replica` decide absences | It would delete every file whose upload that replica has lost |

These were rejected by reasoning, and not built.

A checkpoint has changes of the map without the differences that they cause. It therefore stores a history without comparisons, which also serves for a replaced server and for a history of 0.3.0.

Two wrong guesses, which existing tests found: that a replica which was read before a key entered the map lacks it (its copy may be damaged), and that a read-only replica stays unchanged (it can be made writable again).

## Evidence

SeaweedFS 4.18 had three servers and two volumes of 100 files. After a first import, each volume got 10 deletes, 10 overwrites and 10 uploads. One server's files of the second volume were then cut back to before those 30 requests, and all were vacuumed.

| | Routine volume | Volume with lost requests |
|---|---|---|
| 0.3.0, one round | Not switched | Not switched; the last host refused nothing, and the map had the 10 deleted files |
| Now, one round, in either of two orders | Switched | 30 keys refused |
| A round with both flags | | Switched; all 220 ids of both volumes gave the acknowledged result |

`TestGuide` passed on 20,002 files, with four killed importers.

`FuzzMerge` now also draws lost requests, clocks that differ by hours, and killed passes. It requires that no key is wrong unless refused, that a history without faults completes in one round, that the order of the hosts changes nothing,
and that the flags end every conflict. 3,928 executions found nothing. It is not sensitive: three planted errors failed 1, 2 and 1 of its 200 committed seeds.

## Cost and limits

- Each request that failed on some replicas is a refusal after the next vacuum. How many a real cluster has is unmeasured.
- After a killed pass, the other hosts verify that volume again.
- A delete leaves no tombstone on a replica that lacks the file. If the only replica with the file loses the delete, no disk shows it.
- Counts decided between unvacuumed replicas at first. But X, F, G beats X, Y although F and G failed and Y was acknowledged, if the first clock is ahead. So each failed overwrite or delete is a refusal now.
  Finding Y among the other replica's superseded needles would spare some of those, but a stamp has no room for a history, and tombstones have no identity. Counts still decide for a key whose entry is visibly damaged, or one flipped bit would stop the import.
- An unvacuumed replica that never had a key opposes no file. Refusing that too would close the limit above, at one refusal for each upload that failed or was lost on one replica.
