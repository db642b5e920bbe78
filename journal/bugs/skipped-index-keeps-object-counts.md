# A restore of an earlier index kept the counts of omitted objects

**Found by** a model tester of the operator's tools.

**Symptom.** After `restore --skip-damaged` with a damaged index, a bucket with 6 objects counted 10. `admin index audit` failed, and the emptied bucket could not be deleted.

**Cause.** `ExportRows` omitted the objects whose files were deleted, and exported the rows of their buckets unchanged.

**Fix.** It subtracts the omitted objects and their sizes.

**Test.** `TestExportedBucketsCountOnlyTheSelectedObjects`.

**Cost.** None.
