# A 503 advised a delete although a remaining disk had the content

**Found by** seed 10 of the system simulation. The text is fixed; the 503 is a case of [undecided files](rebuild-leaves-files-undecided.md).

**Symptom.** Three uploads competed for an id, and one was committed on replicas 2 and 3. All servers restarted with unreadable files at once. Six seconds later the site lost power,
the metadata was restored from a copy that had the commit, and disk 2 was lost. After the rebuild and the waiver, the file got "only lost disks had this file", with the advice to delete it.

**Evidence of the rebuild.**

| Replica | Copy | Commit mark | Held bit in the restored log | Token |
|---|---|---|---|---|
| 1 | Of a failed upload | None | No | Current |
| 2 | Absent | Unknown | Yes | |
| 3 | The saved content | None | Yes | Older than the one in the catalog of replica 1 |

**Cause.** The server of replica 3 had registered again, and its catalog lacked that token. So the disk looked like an outdated copy, whose held bit proves nothing.
The absent replica kept its held bit and became the only holder. The refusal assumed that only holders have the content. The plan does not list such a file as undecided, since it has a holder;
`smalti ls --without-holder` lists it after the waiver.

**Fix.** The refusal says that a remaining replica may have an unproven copy, that `smalti salvage` exports it, and that the delete erases it.
The 503 itself is an open bug, so a seed that meets it fails. An excuse for it in the simulation was withdrawn, since a second model's review found it weaker.

**Not tried.** Trusting a held bit if the same node's report has no later token than the disk. A node can apply a successor's commits before its registration ([fencing](../fencing.md)),
so an outdated copy with a failed upload could leave the same evidence. Dropping the absent replica's held bit would lose the proof that a rebuild with that disk may need.

**Test.** `TestRefusalOfAFileWhoseHoldersAreLostNamesTheSalvageOfUnprovenCopies`.

**Cost.** None: only the text changes.
