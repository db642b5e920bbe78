# A repeated upload got 503 if its file was deleted just then

Found by a run of the tests on two cores, in which `TestUploadIsGoneIfItsFileIsDeletedDuringTheComparison` failed.

**How it showed.** A repeat of a saved upload got "no reachable replica has an intact copy" in place of 410, in 4 of 60 runs on one core.

**Cause.** The delete reached the replica between the lookup and the comparison. The local copy was gone, so the comparison asked the other replicas, and returned their failure.

**Fix.** Like a read, the comparison checks for a delete when it finds no copy.

**Test.** `TestComparisonReportsADeleteAfterItsLookup`. The first test then passed 300 runs on one core.

**Cost.** One more lookup for a comparison that fails.
