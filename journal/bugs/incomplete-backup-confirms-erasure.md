# A backup that became incomplete still confirmed an erasure

**Found by** a model tester of the backup, by reading the code.

**Symptom.** If servers became absent during a run with `--confirm-erasure`, the run said that it confirmed nothing, but dropped the reported causes.

**Cause.** Only the description of the cluster from the start of the run decided about the confirmation.

**Fix.** A run that ends with an omission is repeated without the confirmation.

**Test.** `TestBackupWithALateOmissionConfirmsNothing`.

**Cost.** One more pass over the changed volumes in that case; not measured.
