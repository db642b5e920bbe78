# An import pass after a restore deleted 16.7 million keys in each volume

- **Found by:** a model tester of the backup.
- **Symptom:** The pass took 11.7 s for one volume, and added 2 MiB of tombstones.
- **Cause:** A restore sets a volume's next key to 2^24 − 1, and the importer took all keys below it for granted ones.
- **Fix:** The importer treats that value like the limit that a rebuild sets. This also covers the clusters that release 0.4.0 has restored.
- **Test:** `TestPassAfterARestoreDeletesOnlyUsedKeys` in `test/backup`.
- **Cost:** None.
