# One unrecoverable file ended the repair of its volume

**Found by** a model tester of request histories.

**Symptom.** One of 41 files was corrupt on all replicas. Six servers then died, one at a time, and the 40 intact files were unreadable.

**Cause.** A move ends only when its target has every live file, and a dead target was rolled back only if another replica had. Until then neither the source nor the target could be replaced.

**Fix.** A failed target is also rolled back if an available replica lacks only files that the target lacks. That replica must report no corrupt file, since it does not name them, and the target's held set must account
for the file count of its last report. A target that still works needs two such replicas, and three others in all. Without that evidence the target stays, and a working replica is moved: the new copy restores the count, and its held set is the evidence.

**Failed attempt.** The first fix took two replicas that lacked exactly as many files as the target for evidence. A model tester of the fix showed three erasures: of the last intact copy of a file that was corrupt on both, of 64 files that the target
had copied but not reported, and of a draining target before anything was copied. A fourth came from the rollback of stalled moves: a pause of 2 s erased a complete target. A stall now counts only while the target is available and lacks files, and its rollback needs two complete replicas.
The evidence can be outdated when a silent target returns, so a retired target now erases a file only after another replica has answered with its digest. That replica [reads its copy first](retired-target-trusts-corrupt-copies.md).

Such moves still do not end. To remove a source was rejected, because it may return with the file's last copy. They are reported as stalled.

**Tests.** `TestVolumeWithALostFileKeepsThreeCopiesOfTheOthers`, `internal/scheduler/rollback_test.go`, `TestRetiredTargetKeepsAFileThatNoOtherReplicaStores`.

**Cost.** The volume has up to six replicas, and a drain of a holder is stuck, until the file is deleted. The status counts no complete copy of it, however many the other files have.
Each dead target that cannot be shown to be redundant uses one of the three moves. A retired target frees its space later, by up to a second for every 64 files on a busy disk; unmeasured.
