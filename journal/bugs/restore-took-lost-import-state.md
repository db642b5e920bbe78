# A restore took the state of an import volume that the source had lost

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a loss, a second import and a backup, the restored cluster answered 404 for 30 of 30 files, or served 10 deleted ones.
- **Cause:** The backup keeps a lost volume with its old description, and the first import volume that the restore created decided the state. `--exclude` took the highest map version, which starts again after a loss.
- **Fix:** `ReadImportState` selects one state for each reserved volume, from the import volumes that the source still had. The restore, `--exclude` and `--deleted-since` share it. The format is unchanged, so earlier backups gain too.
- **Test:** `TestRestoreTakesTheImportStateFromAfterALoss` and `TestRestoreKeepsALostCutoverThatNoImportHasReplaced` in `test/backup`.
- **Cost:** A restore reads each import volume's record up to three more times, and each map once more. Not measured.
