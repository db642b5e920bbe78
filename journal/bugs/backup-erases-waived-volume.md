# A backup took a waived volume for deleted files

**Found by** a model tester of the backup.

**Symptom.** After a waiver had dropped a lost volume, runs exited with 0, and erased the last copy of its 13 files.

**Cause.** A dropped volume has no tombstones, and the backup took every drop for the delete of all its files.

**Fix.** The log lists the volumes that were dropped with all disks lost. Their files count as missing. [Where the list may be incomplete](restore-revives-dropped-volume.md), so do the files of any dropped volume.
A waiver also drops an encoded volume that has an index learner on a working disk, which a model found by reading. So the list ignores such learners, as does the suspension of an import at that drop.

**Test.** `TestDropOfALostVolumeWithAnIndexLearnerIsListedAsWaived`, `TestBackupKeepsTheFilesOfAWaivedVolume`, `TestBackupErasesAVolumeWhoseFilesWereDeleted`.

**Cost.** Four bytes of metadata for each waived volume. Where the list cannot tell, an ordinary drop needs a confirmation.
