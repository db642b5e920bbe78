# The moves of an emptied volume on two dead servers never ended

**Found by** a model's review of [the fix that counts no target for a drop](drop-counts-move-target.md). No release has the bug.

**Symptom.** In a test of the scheduler, the volume got two targets, and was then neither repaired nor dropped.

**Cause.** A volume that waits for its drop skipped `planLifecycle`, which marks a target as complete. That was harmless while a target permitted the drop.

**Fix.** Such a volume runs `planLifecycle` before `planMoves`. There is no cost.

**Test.** `TestEmptyVolumeOnTwoDeadServersIsDroppedAfterAReplacement`.
