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
