# `restore-points --newest` printed a point before a lost file

**Found by** a model tester of the operator's tools, by reading.

**Symptom.** If the newest history had lost a file, the command exited with 0 for the point before it, or for an older history. The runbook would then revive revoked keys.

**Cause.** It failed only for a file that was listed and unavailable.

**Fix.** It also fails if a segment, or the last page of a checkpoint, follows the newest point. The list names that gap. The loss of the very last file leaves no such evidence.

**Test.** `TestNewestRestorePointIsRefusedAfterTheLossOfAnEarlierFile`, `TestFileAfterAGapDisprovesTheNewestPoint`.

**Cost.** An index that stops before its first checkpoint is complete may need an explicit point.
