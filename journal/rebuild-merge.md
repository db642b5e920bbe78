# A rebuild counts no votes, and asks for an inventory

## Problem

Tests of release 0.3.0 showed these wrong answers after `smalti admin recover`:

| Trigger | Answer |
|---|---|
| Two replicas of a volume were absent | A deleted file was served |
| Two servers that were down while they were replaced were the only sources | A deleted file was served, and the plan showed one absent disk |
| Restored disks had two equal copies of a failed upload | That upload was served |
| Damage left no trace of a file on the present replicas | 404 for a saved file |
| A diverged history had deleted a saved file | The file was served |

Each time, the rebuild chose one of two histories that leave the same disks.

## Decision

`recovery.Merge` is a pure function of one volume's evidence. It serves content only with a proof, or if all replicas agree. It removes no absent
replica, so the confirmation that follows a restart also follows a rebuild. The command needs an inventory once any remembered server is absent.

## Options

**Which servers the disks remember.**

| Option | Result |
|---|---|
| The members of their volumes | Misses a server that shares no volume with a present disk, and one that has only removed replicas |
| A count or a digest in the position | Not built. It names no server, and every commit would carry it |
| Every disk id | Not built. About 240 KB on each disk at 2,000 servers, by arithmetic |
| One address and one disk id for each server | Chosen. About 70 KB. A server asks for its digest every 3 s |
| The union of all disks' lists | Not built. One server that was down for a week would make every disk replaced since count as absent. The newest list is used |
| Always an inventory | It would burden the common case, in which all servers run |

No list helps if every present disk is outdated. Such disks notice only that a server of their time is absent, which is why one absence already needs the inventory.

**Keeping `Merge` pure.** The digests of 2,400 open volumes with 13,000 files each would take 1.5 GB or more. `PlanComparison` names the copies to read, and
`Comparison` keeps two bits for a key whose copies contradict nothing. A property test compares that with the uncompressed form.

**Disputed keys.** Applying the delete would have removed the void tombstones from the code, but loses a saved file if the id was issued twice. They get 503 instead.

## Wrong guesses

- The first version doubted a volume whenever fewer disks gave evidence than it had had replica ids. The whole-system simulation showed 20 of 70 volumes of one seed
  in doubt with every disk present: a move that is rolled back at once uses an id and leaves no catalog entry. The count now matters only while a server is absent.
  For that, the list had to include servers without replicas, and a rebuild has to keep the absent ones.
- The list had only the disks that servers still had. Repair removes a fenced disk from a running server within seconds, so a second rebuild found every server complete,
  and answered 404 for a saved file that only that disk had. The rebuilt state now keeps such disks until a declaration of loss, and the list includes them.
  Keeping them on their servers was not built: the status would show a failed disk after each replacement.
- An undecided key is committed without a holder, which refused only its reads. A recorded run with 10 rebuilds showed a lookup that reported such a failed upload as saved.
- The search for disputes still counted copies, so a repeated report changed the result. The property test found that at its tenth seed.
- A removed replica with a needed copy could take the place of an absent voter. Two outdated replicas could then have confirmed the volume. It now only joins a move.

## Cost

- If two uploads of different content raced for one id in the last 0.4 s before the loss, that id gets 503 until it is deleted. The votes used to pick the winner.
- After a rebuild without a server, ids that were never saved get 503 in its volumes, until another rebuild or a waiver.
- A dead server needs an inventory at a rebuild until `smalti admin remove-server` has removed it.
- A rebuild from one server that missed two moves makes its outdated replica list the newest, since it skips replica ids. A second rebuild with all three real replicas then still needs a waiver,
  where release 0.3.0 served the files. After the waiver, 200 of 200 saved files were read, and 100 of 100 deleted ones got 404. The merge now prefers the list with the later moves, if every rebuild since lacked a quorum: no delete can then have been acknowledged under the outdated one.
