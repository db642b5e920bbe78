# A restore served the deleted files of a dropped volume

**Found by** a model tester of the operator's tools.

**Symptom.** Clients deleted all 40 files of a volume. After a declared loss, a rebuild or an upgrade between two backups, a restore served all 40, and `--deleted-since` saved them whatever the time.

**Cause.** [An earlier fix](backup-erases-waived-volume.md) kept the files of a dropped volume live whenever the drop might be a waiver. It did the same for all files of a volume with one missing file.

**Failed attempt.** Every drop without a listed waiver counted as a delete. A model tester then lost 40 files by a rollback, and by a waiver after a rebuild. The cluster dropped their empty volumes, and the restore omitted all 40 and exited with 0.

**Fix.** A drop deletes the files that the record does not list as missing, but only if the log is continuous since a backup last read the volume, also during the run. Otherwise the files stay live and count as missing.
The manifest says whether a record may precede a divergence: the history diverged during the run, or before it while a volume was unavailable.
An earlier rule took any incomplete backup with an unconfirmed divergence of any age for that, and a model tester's restore served deleted files.
A declaration of loss between two backups keeps the log continuous: it removes no commit, and the log lists the waivers that follow. So a drop needs no record of its loss epoch.

After a rebuild or a rollback, a drop looks the same whether the files were deleted before it or lost by it, and a lost volume or index takes its last deletes with it.
So `restore` refuses every backup that could not read some deletes, before it changes anything. It prints the number of missing files and the time since which `--exclude` must list the deletes. `--accept-lost-deletes` is the waiver.
A manifest of release 0.4.0 has missing files but no such time. A model tester's restore printed its start instead, and served 5 deleted files; the next backup copied that time. The time is now 1970, which asks for all deletes.

**Test.** `TestRestoreOmitsADeletedFileOfALostVolume`, `TestDropAcrossADeclarationDeletesOnlyTheFilesOfAnUnwaivedVolume`, `TestDropAcrossADivergenceProvesNoDelete`, `TestDropAfterAnIncompleteBackupIsADeleteIfThatHasReadEveryVolume`, `TestDropProvesNoDeleteIfNoBackupHasReadTheVolumeSinceARebuild`, `TestDropProvesNoDeleteIfTheHistoryDivergesDuringTheBackup`, `TestBackupKeepsTheFilesOfAVolumeThatIsWaivedAfterARebuild`, `TestDeletesTimeIsUnknownForMissingFilesWithoutOutdatedSinceMs`, and those of `internal/backup/capture/drops_test.go`.

**Cost.** A bitmap in each record with missing files. A script that restores such a backup needs the new flag. Not measured.
