# A restore served the deleted files of a dropped volume

**Found by** a model tester of the operator's tools.

**Symptom.** Clients deleted all 40 files of a volume. After a declared loss, a rebuild or an upgrade between two backups, a restore served all 40, and `--deleted-since` saved them whatever the time.

**Cause.** [An earlier fix](backup-erases-waived-volume.md) kept the files of a dropped volume live whenever the drop might be a waiver. It did the same for all files of a volume with one missing file.

**Failed attempt.** Every drop without a listed waiver counted as a delete. A model tester then lost 40 files by a rollback, and by a waiver after a rebuild. The cluster dropped their empty volumes, and the restore omitted all 40 and exited with 0.

**Fix, in part.** A drop deletes the files that the record does not list as missing, but only if the history is continuous since a backup last read the volume, also during the run. Otherwise the files stay live and count as missing.
`restore` prints their number, and asks for the deletes since the backup that last read their tombstones. A rebuilt log lists waivers before its first backup too.

**Open.** The log does not record whether a drop preceded a divergence, so the symptom remains unless `--exclude` lists the files.

**Test.** `TestDropAcrossADivergenceProvesNoDelete`, `TestDropProvesNoDeleteIfTheHistoryDivergesDuringTheBackup`, `TestBackupKeepsTheFilesOfAVolumeThatIsWaivedAfterARebuild`, and those of `internal/backup/capture/drops_test.go`.

**Cost.** A bitmap in each record with missing files. Not measured.
