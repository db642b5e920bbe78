# The salvage procedure uploaded no file of release 0.2.0

- **Found by:** a model tester of upgrades and rebuilds.
- **Symptom:** All 175 files were `unproven`, and the documented command uploaded only `saved` ones.
- **Cause:** Volumes from before cluster version 3 have no commit marks.
- **Fix:** In such a volume, equal copies on two replicas are `saved`, as the cluster would serve them. `put --manifest` also uploads an `unproven` file that has one content.
- **Test:** `TestTwoEqualCopiesProveAFileFromBeforeTheCommitMarks` in `internal/command/salvage`, and `TestSalvagesTheDisksOfEachRelease` in `test/upgrade`.
- **Cost:** The content of a failed upload may get a new id, which only the operator learns.
