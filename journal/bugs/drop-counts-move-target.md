# A drop counted the target of a move, so deleted files returned

**Found by** a model tester of the fix that stopped a target from acknowledging a delete.

**Symptom.** With two replicas down during a move, the deletes of a volume's last files got 503, and their repeats 202. After a restore of the metadata, those two replicas served 60 of 60.

**Cause.** The source and the target permitted the drop, after which every delete gets 202.

**Fix.** A target counts neither in the plan of a drop, nor in the check of its tombstones, nor when a full disk passes on its tombstones before an erasure.

**Test.** `TestTargetOfAMovePermitsNoDrop`. `TestEmptyVolumeOnTwoDeadServersIsDroppedAfterAReplacement` expected the early drop, and now expects it after the move.

**Cost.** Such a volume is dropped once a replica returns or is replaced.
