# Skipped volume ids stopped the forwarding and the import

**Found by** a model tester of the import, and the fault check. No release has the bug.

**Symptom.** Every forwarded volume without a part got 503, and its import was refused, until `admin recover --declare-loss`. No server was absent.
It took a finalize after a rebuild at cluster version 2, a second rebuild, or a rebuild after disks had been replaced.

**Cause.** The [check for absent parts](rebuild-forwards-deleted-files.md) took a gap in the volume ids, or any three absent disks, for an absent part. But restarts and rebuilds skip ids,
a drop is forgotten once its three disks are replaced, and a failed disk stays in a volume's list until its repair ends.

**Fix.** Gaps are no evidence. Every history position has the number of reserved volumes with a part, so every disk has it, and a rebuild compares that with what it finds.
The difference stays in the count until its loss is declared, so a later rebuild notices it too. A part that is newer than every position needs absent disks on two servers, other than those already under repair.
The change to cluster version 3 marks the existing ranges, so the answers stay as they were.

**Failed attempt.** Ignoring gaps of 4,096 or more ids fixed the second rebuild, but not the fault check, and hid an absent part next to such a gap.

**Rejected.** The set of those volumes on every disk: it takes 37 KB for 300,000, and changes with each new one.

**The "lost" files.** One failing run reported 5,181, all from the final `ls`, and its history was not kept. With the doubt forced by a patch, a run reported 1,386 in the same way.
All were in the four volumes whose import had been refused, and which the check then gave up with `forward --stop --force`.

**Tests.** `TestCompleteRebuildsKeepForwardingAfterDisksWereReplaced` and `TestRebuildNoticesAnAbsentPartWhoseServersNoDiskNames` in `test/fencing`, `TestOnlyAbsentImportsAndServersAreTakenForAbsentParts`
in `internal/recovery`, `TestFinalizeDoesNotChangeMayHaveAbsentParts` and `TestImportCountHasEachReservedVolumeOnce` in `internal/metadata`.

**Cost.** Two fields of cluster version 3, and up to 4 bytes in each position. Two absent servers now stop the forwarding after a rebuild; one with three disks no longer does.
