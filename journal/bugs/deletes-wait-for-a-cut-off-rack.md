# Deletes waited for one absent server while a move had lost its source

**Found by** `make test-faults-overlapping` at `da66c31`, with the seed 20270108: 46 deletes got 503 for up to 6.2 s while one rack was cut off, after two servers had swapped disks.
Model testers of client histories and of disks then showed the first and the last case below on real processes.

**Cause.** The target of a move [never counted for a delete](move-target-acknowledges-delete.md), and a move ends only after the seal, a minute after the last assign. In that time:

- A server that got a second replica with a moved disk opens only one. Three servers had every file, but the loss of one left a single witness. A replaced disk had the same effect.
- If the disk came into the rack of another replica, so did the loss of that rack.
- With two disks replaced and a file lost, the moves never end, and every delete of the volume got 503.

The first case fits that run's errors and lookups; its state was not kept. The list of replicas was not outdated in any reproduction.

**Fix.** A target asks the other replicas to sync its move, and counts for its source once two have, or all that are in service. A delete needs one replica that is no target, and another that does not replace it.
Each answer names the replica that gave it. Recorded deletes and maps of an import follow the same rule.

That is safe under a restore of the metadata. Two replicas that confirm the volume include one that refuses a backup from before the move. In a later backup, a source confirms only together with its target,
and an absent target is not rolled back until then.

**Failed attempt.** At first an absent target only discounted its source. A model tester of client histories drained the other replica that had acknowledged a delete, so nothing was awaited,
and a restore brought the file back. A target is now awaited itself, unless all three replicas confirm.
The second version let a source confirm alone once its target was out of service. A model tester of this fix returned the source's old disk in place of the target's, and the deleted files
were served while the other witness was merely down. That witness is now awaited too (`TestRestoreUndoesNoDeleteWhenTheDiskOfASourceReturns`).

**Rejected.** A warning in the status until the move ends leaves the 503. A sync of the unopened replica's catalog does not help when its server is the absent one. An early seal fails uploads.

**Tests.** `target_witness_test.go` and `TestFileWhoseHoldersAreLostCanBeDeleted` in `test/fencing`, and `TestDeadTargetStaysWhileAConfirmationAwaitsIt`.
Two tests required 503 from a target at its source's address. They now stop the third replica before the move, so it cannot have synced it.
For the later stop, `TestRestoreUndoesNoDeleteThatATargetAcknowledged` runs the restore that those tests stood for.

**Cost.** One call and catalog sync at each replica for each move. After a restart of a metadata majority, a volume's lookups get 503 while one replica and the target of another are both down.
A move's sources that were given up can undo a delete after a restore if only they run, as they could once the move had ended.

**Also in that run.** Eight downloads broke off at servers of 0.2.0, which end a download when its file is deleted. A lighter run had four such downloads, each with a delete in its course.
The check now excuses that, only for a request to a server that runs the previous release.

**Rerun.** At about 150 uploads/s on 5 cores, the same seed and upgrade passed at `d95c261`: 12 minutes, 210 faults, and a longest commit of 0.82 s.
