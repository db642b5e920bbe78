# `--deleted-since` saved no damaged S3 object

**Found by** a model tester of the operator's tools.

**Symptom.** After the loss of a volume, the backup advised `restore --deleted-since` and then `--confirm-erasure`. The former saved nothing and exited with 0, so the latter erased the last copies.

**Cause.** The command skipped every existing name, also one that had the lost file.

**Fix.** If a name has the backup's files, and one of them is not live in the cluster, the command replaces that version. A volume whose state is unavailable fails the command, after the other objects.

**Test.** `TestDeletedSinceReplacesObjectsWhoseFilesAreLost`.

**Cost.** One export of each volume with selected objects, whose bitmaps stay in memory. Not measured.
