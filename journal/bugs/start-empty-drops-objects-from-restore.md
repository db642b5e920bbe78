# One new bucket removed the objects of a replaced index from a restore

**Found by** a model tester of the operator's tools.

**Symptom.** After `--start-empty` and the creation of a bucket, a restore exited with 0, and 20 of 20 earlier objects got 404, although nobody had confirmed their loss.

**Cause.** The backup recognized a replaced index only while the new one had no history, and a restore loaded only one state.

**Fix.** A new history without a parent marks the previous state as replaced, until a confirmation or a restore of that history. A restore adds its objects to the last state, in the temporary copy, so the load stays one step.
It asks for the deletes since the last backup of the replaced index.

**Test.** `TestRestoreHasTheObjectsOfAReplacedIndexAndOfItsSuccessor`, `TestReplacedPointStaysLiveUntilAConfirmationOrItsRestore`.

**Cost.** Such a restore rebuilds two states in `TMPDIR`. Not measured.
