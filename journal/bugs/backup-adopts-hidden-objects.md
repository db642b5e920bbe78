# A backup adopted objects that a mount had hidden

**Found by** a model tester of the operator's tools.

**Symptom.** `data` was a link to a mount point. A run without that disk failed. After the mount, the next run exited with 0, and 50 of 100 files could not be restored.

**Cause.** Only the root of a target had a marker, so the first run wrote below the mount point. The next one adopted its records and segments without checking that they exist.

**Fix.** A run adopts only work whose objects the target lists, and checks the objects of its generation again before its commit. Backup, verify and restore fail if `data/` has no object of the last backup, so neither `--repair` nor `--skip-damaged` gives up an unmounted disk. A first backup that runs wholly without the disk cannot be told from one to a directory.

**A gap in that fix.** A model tester of the fixes left an old copy of `data/` below the mount point. One run wrote there, and the next accepted the disk for its older objects: 60 of 100 files were missing.
A backup now also needs one of the newest records or index files that the last manifest names. `--repair` exempts its volumes, and verify and restore keep the weaker check, so that a real loss of those objects blocks nothing for good.

**A second gap.** The refusal named only the last generation. After two runs without the disk and a copy of that directory, the backup exited with 0 without 30 of 100 files.
The check now covers each generation in which the manifest names a record or an index file, at one listing each before and after the run, and the refusal asks for all of `data/`.

**A third gap.** Only records name segments, so a backup exited with 0 although chunks of earlier runs were missing. Reading every record in each run would transfer the key and length of every file.
Each summary now has a digest of the names and sizes of its objects, and one listing before the commit is compared with those. A difference only selects a volume for the exact check, in which only a failed read is damage.
The run fails, and copies nothing again by itself: a mount may only hide the objects, and they may have deleted or lost files that the cluster cannot supply.

**Test.** `TestBackupRefusesADataDirectoryWithoutEarlierSegments`, `TestCheckFindsEachMissingOrTruncatedObject`, `TestListingAloneProvesNoDamage`, `TestFailureOfAnyListingFailsTheCheck`, `TestCheckAddsTheDigestsThatRelease040Omits`, `TestBackupRefusesADataDirectoryWithoutAnEarlierGeneration`, `TestBackupRefusesAnOutdatedCopyOfItsDataDirectory`, `TestBackupAdoptsNoMissingObjectOfAFailedRun`, `TestBackupWritesNothingWithoutItsDataDirectory`, `TestBackupCommitsNoObjectThatHasVanishedDuringTheRun`.

**Cost.** One listing and one read of the record for each changed volume, and the same for each adopted one. Not measured.
Each run also lists all of `data/`, so one with nothing new no longer takes a time that is independent of the backup's size. The first run after release 0.4.0 reads every record.
