# A backup succeeded without unknown volumes

**Found by** a model tester of the backup, and a model reviewer.

**Symptom.** After a rebuild without three servers, `ls` exited with 5 and a backup with 0. The restored cluster answered 404 for 100 of 150 files.

**Cause.** The backup never asked whether the list of volumes, or of a volume's files, was complete.

**Fix.** The cluster's description has both facts. With either, the run commits what it has, marks the manifest, erases and confirms nothing, leaves the age, and exits with 5. A plain failure would leave such a cluster without any new backup.

**Test.** `TestBackupReportsUnknownVolumesAndConfirmsNoLossOfTheirFiles`, `TestBackupReportsAVolumeThatMayLackFiles`.

**Cost.** While volumes are unknown, which includes a power loss after which a server stays down, each run waits 20 s longer and exits with 5.
