# A backup deleted files of other programs

**Found by** a model tester of the operator's tools.

**Symptom.** The first backup to a directory deleted `data/0/1`, `data/00/17/photo.jpg` and `runs/1/result.csv`, and exited with 0.

**Cause.** The cleanup took every path with numeric directories for an unused object.

**Fix.** It deletes only names that match those of the format in full, also below `manifests/`.

**Test.** `TestBackupDeletesNoFileOfAnotherProgram`.

**Cost.** None.

**A gap in that fix.** A model tester of the fixes suspected that a foreign `manifests/9999` counts as the last generation. It did, so backup and restore failed. Only a name of ten digits counts now, and `TestBackupDeletesNoFileOfAnotherProgram` has such a file.
