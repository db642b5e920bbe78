# An import followed old replicas that had lost requests

**Found by** a model tester of the fixes to the importer. No release has these bugs.

**Symptom.** An old server lost requests in a power loss, after a pass had imported them. After a routine vacuum, the import undid 10 of 10 overwrites and deletes, or deleted 10 of 10 files, and exited with 0.
After an interrupted pass, it refused a file that one replica had never had.

**Causes.**

- A version that all replicas had at a higher revision replaced the imported one. But a vacuum also raises the revision of an outdated replica, and one replica under two names made "all".
- Any vacuum since a replica's last pass explained an absence, even one that preceded the upload.
- A checkpoint had the new files, but not the note that the other replicas lack them.

**Fix.** The only version that has survived a vacuum replaces the imported one only if its time is later. Otherwise the key is refused: a fast clock of a replaced replica leaves the same disks.
A new vacuum explains only the keys up to the highest of the last pass. The notes are stored before the files.

**Tests.** `TestVacuumOfOutdatedReplicasUndoesNoImportedRequest`, `TestVacuumBeforeAnUploadDoesNotExplainItsAbsence`, `TestKilledPassCausesNoRefusalOfAFailedUpload`.

**Cost.** Such a volume needs `--switch`. Until then it is forwarded, so SeaweedFS serves its outdated files.
