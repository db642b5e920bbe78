# Skipped volume ids stopped the forwarding and the import

**Found by** a model tester of the import, and the fault check. No release has the bug.

**Symptom.** Every forwarded volume without a part got 503, and its import was refused, until `admin recover --declare-loss`. No server was absent. It took a finalize after a rebuild at cluster version 2, or a second rebuild.

**Cause.** The [check for absent parts](bug-rebuild-forwards-deleted-files.md) took skipped ids for those of absent volumes: a rebuild at version 2 does not mark its range, and a later rebuild counted every gap.

**Fix.** The change to cluster version 3 marks the existing ranges, so the answers stay as they were. A rebuild ignores gaps of 4,096 or more ids, the least that is ever skipped, unless it has found no volume at all. Reserved ids do not add to a gap's length.

**Tests.** `TestFinalizeDoesNotChangeMayHaveAbsentParts` in `internal/metadata`, and `TestSkippedIDsAreNotTakenForAbsentParts` in `internal/recovery`.

**Cost.** An absent part next to skipped ids is noticed only if present disks name three absent ones. A part that a rebuild at version 2 lacked stays unnoticed after the finalize.

**Open.** The fix did not end the fault check's failure. With the seed 903552439974331911, `-duration=8m -fault-duration=3s -volume-size=64MiB`, the same 503s began after the first rebuild, with every server running.
The cause is not established. Earlier faults had destroyed a rack's disks, which may still count as absent.
Before the fix, that run also reported 5,181 lost files, all from the final `ls`. The one that was examined belonged to a volume whose import had been refused.

A run of `make test-faults` for 2 minutes at the peak rate, at `43aebac` on a host that withheld CPU time, failed with late commits, reads and refusals, and no wrong answer.
