# When a copy may be erased

A seal turned every uncommitted copy into garbage, except in the volumes that were open when a majority of the metadata nodes restarted. Two restores restart no majority: nodes that
resume from a snapshot of their memory, and a restored node that joins two which were cut off. If the servers that had seen the lost commits had stopped, all three erased the file.

## Options

| Option | Why not |
|---|---|
| Store the history's position with each record | The record is synced before the commit. A history that forks between the two has that position and lacks the commit |
| Store it before the 201 | A third fsync for each upload |
| Erase if fewer than two replicas have the content | Restore the metadata and one or two servers from the same backup, and this erases the last copy |
| Commit what is left before the seal | It needs every replica to be up, so the rule for the rest is still needed |
| Wait for a month | The loss can stay undetected for longer |
| Never erase without a delete | Safe, and our first version. But each partition and each early seal then leaks its uploads |
| Erase with proof from memory, and otherwise keep | Chosen |

Only the memory of a coordinator knows for certain that it sent no 201. So a replica asks all three for the keys that they acknowledged, and each answers only if it has run since the volume was created.

- Key floors looked like a finer test, by key and not by volume. But a history that has lost a grant has too low a floor.
- The first version missed the coordinators that the surviving history never heard of: the target of a move, or a clone. They now mark their requests, and whoever votes for one stops answering.

A crash is exactly the case without proof, so its uploads in flight stay: a few files for each server at the reference rate. Only the application can decide them, hence `ls --uncommitted`.

## Other ways to lose the copy

| Way | Now |
|---|---|
| The volume is dropped, since it has no live file | Each of its first three replicas must have reported that it has no uncommitted copy. One that is removed before that blocks the drop for good, at the cost of an empty volume |
| The id is issued again and saved, and repair replaces the copy | The content is first written to a plain file. A sweep removes it after the id's delete |
| The same, but the replica with the earlier content was replaced while it was away | Unless it was verified, it compares its digests with the other replicas before it erases |
| The id is issued again, and its second holder deletes it | Open. The Go client no longer does so after a 409, but a 503 looks like any failed upload |

Closing the last needs a delete that names its content, or ids that never repeat. A node could drop its confirmation of the history whenever it loses its majority, but that would put a wait
on the healing of every partition, and would not see a snapshot of memory. Neither was built.
