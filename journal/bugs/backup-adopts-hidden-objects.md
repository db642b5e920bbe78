# A backup adopted objects that a mount had hidden

**Found by** a model tester of the operator's tools.

**Symptom.** `data` was a link to a mount point. A run without that disk failed. After the mount, the next run exited with 0, and 50 of 100 files could not be restored.

**Cause.** Only the root of a target had a marker, so the first run wrote below the mount point. The next one adopted its records and segments without checking that they exist.

**Fix.** A run adopts only work whose objects the target lists, and checks the objects of its generation again before its commit. Backup, verify and restore fail if `data/` has no object of the last backup, so neither `--repair` nor `--skip-damaged` gives up an unmounted disk. A first backup that runs wholly without the disk cannot be told from one to a directory.

**Test.** `TestBackupAdoptsNoMissingObjectOfAFailedRun`, `TestBackupWritesNothingWithoutItsDataDirectory`, `TestBackupCommitsNoObjectThatHasVanishedDuringTheRun`.

**Cost.** One listing and one read of the record for each changed volume, and the same for each adopted one. Not measured.
