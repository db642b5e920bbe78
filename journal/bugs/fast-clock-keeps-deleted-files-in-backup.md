# A fast clock kept deleted files in the backup

**Found by** a model tester of clocks.

**Symptom.** With two metadata nodes down and a third's clock a year fast during one run, later runs erased nothing after the retention.

**Cause.** A run dates a delete with the upper bound of the clocks, and no later run lowered that time.

**Fix.** One wrong clock no longer widens the bounds. Each run also lowers the stored times of files and index points that are above its own upper bound, unless its clocks are behind the start of an earlier run.

**Test.** `TestDeleteThatAFastClockHasDatedIsErased`, `TestIndexTimesOfAFastClockAreLoweredUnlessTheClocksWentBack`.

**Cost.** One more rewrite of the record of such a volume. Not measured.
