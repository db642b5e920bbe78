# An unreadable `lost+found` stopped all backups

**Found by** a model tester of the backup's fixes.

**Symptom.** `data/` was an ext4 file system of its own, and the backup did not run as root. Each run failed with "permission denied", also in a target that release 0.4.0 had filled.

**Cause.** The cleanup every 30 days, and later the [check before each commit](backup-adopts-hidden-objects.md), list all of `data/`. A listing entered every directory, and the names were filtered only afterwards.

**Fix.** Below the top level, a listing enters only directories whose names are numbers, as are all that a backup creates. An error in one of those still fails the run.

**Test.** `TestListEntersNoForeignDirectory`.

**Cost.** None.
