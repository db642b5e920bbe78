# One new bucket removed the objects of a replaced index from a restore

**Found by** a model tester of the operator's tools.

**Symptom.** After `--start-empty` and the creation of a bucket, a restore exited with 0, and 20 of 20 earlier objects got 404, although nobody had confirmed their loss.

**Cause.** The backup recognized a replaced index only while the new one had no history, and a restore loaded only one state.

**Fix.** A new history without a parent marks the previous state as replaced, until a confirmation or a restore of that history. A restore adds its objects to the last state, in the temporary copy, so the load stays one step.
It asks for the deletes since the last backup of the replaced index.

**A restored successor.** It has a parent, so it passed for an ordinary restore, and the objects were omitted again. Marking every history with an unknown parent would revive deleted objects after two ordinary restores.
So each state has a root: the history that began on an empty index. A new root marks the previous state. The gap in the ids shows the root after one restore, and from cluster version 5 on a restore records it.

**No root.** Two restores of points below cluster version 5 leave no root. An empty start before them equals a third restore: the state has only its parent's id, which no backup has seen.
The backup took that for an ordinary restore, and a restore omitted the objects with exit code 0. It now marks the previous state, so a restore refuses the backup without `--accept-lost-deletes`, and with it has every object.
If there was no empty start, that waiver serves the objects that were deleted since the previous backup and still have their files, until the operator repeats those deletes. One backup with `--confirm-erasure` ends the doubt.

**Test.** `TestRestoreHasTheObjectsOfAReplacedIndexAndOfItsSuccessor`, `TestRestoreHasTheObjectsOfAReplacedIndexWhoseSuccessorWasRestored`, `TestRootHistoryOutlastsRestores`, `TestRestoredHistoryReplacesOnlyThePointsOfAnotherRoot`, `TestHistoryWithoutARootOrAKnownParentMayHaveReplacedTheIndex`, `TestReplacedPointStaysLiveUntilAConfirmationOrItsRestore`.

**Cost.** Such a restore rebuilds two states in `TMPDIR`. The state of a restored index has 7 more bytes. Not measured.
