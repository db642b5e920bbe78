# The six wrong answers that the five rules left

[The rules](removing-states.md) left three wrong answers in rebuilds, and three in state that release 0.3.0 had written.

| Wrong answer | Options | Choice |
|---|---|---|
| Damage erased a file from all replicas, after repair had replaced a disk with it | Doubt every volume that ever lost a disk; record the removed disks in the log; record the saved keys in each catalog at the seal | The keys, one bit each. Both others make every volume that was ever repaired wait for a waiver after a rebuild. Without the keys, an absent initial replica leaves the volume incomplete |
| A rebuild after a declaration forgot that a volume was incomplete | Keep the absent disks in the server list until the last waiver; keep the volume's flag | The flag. The list would demand an inventory for disks that can never return |
| A full disk could not record new servers | A server count or digest in each position; an empty file that names the newest server | The file. A count misses a replacement, and a digest refuses a complete cluster for 3 s after each change. If every disk is an earlier backup, no evidence exists: that is the fault model's second assumption |
| A copy that 0.3.0 marked was served if no other holder answered | Serve it; treat it as unmarked | Unmarked, which deleted a bitmap and four conditions. A file with only two holders now needs both until it is compared |
| A drop without a secret was known only to running processes | 503 for rebuilt early volumes until the finalize; each replica reads its peers' catalog entries once after its start | The reads. A declaration and a migration now run the finalize's check too |
| Tombstones of a first cutover were discarded beside a second | Translate them with the first map; suspend the cutovers | The suspension. Release 0.3.0 had already failed to translate them |

## Wrong guesses

- The first version refused every cutover that followed a rebuild until the finalize, without asking any disk. The stored cluster of 0.3.0 has such a cutover and no missed delete, and stopped serving it.
  Metadata nodes now ask the servers, and tolerate one silent server, since a delete is on two.
- Any volume that kept uncommitted copies and had lost two initial disks counted as incomplete, so three routine replacements made a complete rebuild ask for seven waivers.
  Only a restart of a majority can lose a commit, and the list of keys now records whether the log itself doubted the volume's unsaved ids. The cluster's restart count did not suffice, since it also covers later volumes.
- A test of forgotten disks waived one of eight incomplete volumes, and required that the next rebuild found none. It had asserted the second bug.

## Limits

Both checks before the finalize need this release at the nodes that have the evidence. Until then, each read of an imported file in a rebuilt cluster costs one lookup.
A drop by 0.2.0 may be on one disk only. The first version let repair replace that disk, and a declaration fence it, before any check had reached it, and called that a breach of the fault model's first assumption.
That was wrong: the disk may still exist, and this release discarded it. Three options remained:

| Option | Result |
|---|---|
| A waiver for every early volume that an earlier release has rebuilt | It would delete the search, but a rolling upgrade of such a cluster would refuse all old files until the finalize |
| A flag in the volume, which the declaration sets and the waiver clears | A new state in the log, the snapshot, the catalog and the rebuild |
| Keep the initial replicas until the first declaration, which refuses unless the operator names the volumes | Chosen: it stores nothing. The search now ends at that declaration, since a rebuild raises the cluster version without any check |

A disk that an earlier release has already replaced leaves no evidence. Nor would a waiver for those volumes be complete: 0.2.0 also acknowledged deletes that no disk had synced.

## A setting that no disk had

One seed in 580 showed `admin forward` succeed while no volume disk had the setting. A server whose only disk had failed synced all of its zero disks, and one answer sufficed while the metadata node
reached at most one server. Collections use the same call, so a rebuild could have lost their privacy. A setting now needs two servers that have a disk, however many are reachable.
