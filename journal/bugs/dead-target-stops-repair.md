# A volume with a lost file stayed at two copies

**Found by** a model tester of the scheduler's fixes.

**How it showed.** A volume had one file that no replica could supply, so its moves did not end. The last original replica failed, and then its target, while it copied.
The 100 intact files had two copies 80 s later, beside two spare servers.

**Cause.** A dead target that may have the last copy of a file is not rolled back. The missing copy then came from the move of another replica, but all three were in moves, and a target could not be moved.

**Fix.** From cluster version 3 on, a target can be the source of a further move. The scheduler does that only for a failed or full target, when no other replica is free to move.
When either is removed, its successor takes over its move.

**Rejected.** A rollback of the dead target without evidence would retire what may be the only copy of the lost file.

**Test.** `TestDeadTargetWithUnreportedFilesDoesNotStopRepair`.

**Cost.** The volume lists one more replica for each such dead target, until the lost file is supplied or deleted. Before `admin finalize` the bug remains, since earlier releases reject the command.

**Why not before the finalize.** With every replica in a move, `changeReplica` refuses each addition at cluster version 2, as 0.2.0 does, so a replica must be removed first. Removing a live one lowers the count of copies.
Each dead one may have the lost file, and may return with 0.2.0. On real processes of that release, a rolled-back target erased the last intact copy of a file, and kept no displaced copy.
