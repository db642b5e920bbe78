# Two simultaneous commits damaged a backup in a store without `If-None-Match`

- **Found by:** a model that reviewed the manual's limits.
- **Symptom:** Two overlapping runs exited with 0, and `backup verify` found objects missing.
- **Cause:** The delayed write of one manifest replaced the other, whose cleanup had deleted the objects that the first one names.
- **Fix:** A run announces its commit before it looks for another manifest. A cleanup that finds another announcement tests whether the store honors the condition. If not, it deletes nothing, and the run fails. The next generation cleans up.
- **Test:** `TestSimultaneousCommitsToAnUnconditionalStoreKeepTheBackup` in `test/fencing`.
- **Cost:** Three more requests in each run. In such a store, a run that is killed during its commit makes the next one fail after its own, and delays erasure by one run.
