# One damaged object of the index stopped the whole restore

**Found by** a model tester of the backup.

**Symptom.** After one flipped bit, 0 of 200 intact native files were restored, also with `--skip-damaged`. Before that, every S3 object got 404 while the index was downloaded.

**Cause.** The restore rebuilt the index first, and returned its error. Only then did it tell the new index that a load had begun, because that operation carried the last id of the backup.

**Fix.** The load begins first, and from cluster version 5 on any of its operations may raise the last id. A damaged index is the failure of volume 0: all files are restored, none of `.objects` is taken for unnamed, and buckets keep their 503.
`--skip-damaged` loads the last intact earlier state, without the objects whose files the backup has found deleted, and prints its time.

**Rejected.** Restoring the deleted files that the earlier state names would bring deleted objects back.

**Test.** `TestDamagedIndexCostsOnlyTheNamesOfItsBackup` and `TestPendingNamesAndIDsGet503DuringARestore`.

**Cost.** A restore with buckets needs an index of cluster version 5. After `--skip-damaged`, the names that only the damaged objects had are lost, and their files stay as orphans.
