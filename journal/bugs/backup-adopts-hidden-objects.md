# A backup adopted objects that a mount had hidden

**Found by** a model tester of the operator's tools.

**Symptom.** `data` was a link to a mount point. A run without that disk failed. After the mount, the next run exited with 0, and 50 of 100 files could not be restored.

**Cause.** Only the root of a target had a marker, so the first run wrote below the mount point. The next one adopted its records and segments without checking that they exist.

**Fix.** A run adopts only work whose objects the target lists, and checks the objects of its generation again before its commit. Backup, verify and restore fail if `data/` has no object of the last backup, so neither `--repair` nor `--skip-damaged` gives up an unmounted disk. A first backup that runs wholly without the disk cannot be told from one to a directory.

**A gap in that fix.** A model tester of the fixes left an old copy of `data/` below the mount point. One run wrote there, and the next accepted the disk for its older objects: 60 of 100 files were missing.
A backup now also needs one of the newest records or index files that the last manifest names. `--repair` exempts its volumes, and verify and restore keep the weaker check, so that a real loss of those objects blocks nothing for good.

**A second gap.** The refusal named only the last generation. After two runs without the disk and a copy of that directory, the backup exited with 0 without 30 of 100 files.
The check now covers each generation in which the manifest names a record or an index file, at one listing each before and after the run, and the refusal asks for all of `data/`.

**Open.** A generation that has only segments left is named by records alone, and reading all of those in each run was not tried. `TestBackupRefusesADataDirectoryWithoutEarlierSegments` shows that missing segments pass.

**Test.** `TestBackupRefusesADataDirectoryWithoutAnEarlierGeneration`, `TestBackupRefusesAnOutdatedCopyOfItsDataDirectory`, `TestBackupAdoptsNoMissingObjectOfAFailedRun`, `TestBackupWritesNothingWithoutItsDataDirectory`, `TestBackupCommitsNoObjectThatHasVanishedDuringTheRun`.

**Cost.** One listing and one read of the record for each changed volume, and the same for each adopted one. Not measured.
