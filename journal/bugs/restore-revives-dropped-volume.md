# A restore served the deleted files of a dropped volume

**Found by** a model tester of the operator's tools.

**Symptom.** Clients deleted all 40 files of a volume. After a declared loss, a rebuild or an upgrade between two backups, a restore served all 40, and `--deleted-since` saved them whatever the time.

**Cause.** [An earlier fix](backup-erases-waived-volume.md) kept the files of a dropped volume live whenever the drop might be a waiver. It did the same for all files of a volume with one missing file.

**Fix.** A drop deletes all files, except for those of a listed waiver, and those that the record lists as missing. Where the list may lack a waiver, erasure is suspended, so nothing is revived or erased.
A rebuilt log lists waivers before its first backup too. While files are missing, `restore` asks for the deletes since the backup that last read their tombstones.

**Test.** `TestFilesOfADroppedVolumeStayDeletedAcrossADivergence`, `TestBackupKeepsTheFilesOfAVolumeThatIsWaivedAfterARebuild`, `TestDropDeletesAllButTheMissingFiles`, `TestDropAtClusterVersion4IsUnexplainedAfterALoss`.

**Cost.** A whole restore omits the files of a waiver that the log does not list, which the source answered with 404 too. A bitmap in each record with missing files. Not measured.
