# A backup erased the names of deleted objects before it reported their mass delete

**Found by** a model tester of the backup.

**Symptom.** A run soon after a mass delete of S3 objects exited with 0. The run one retention later reported it, but 0 of 200 objects could be saved again.

**Cause.** The guard counts deleted files, which the index deletes up to hours after their objects. The retention of the names began earlier, with the next run.

**Fix.** The index reports the time up to which it has deleted all such files. The retention of a state starts with the first run after that, which also counts those files.

**Test.** `TestNameStaysWhileTheIndexKeepsTheFilesOfItsObject`, `TestEarlierStatesOfTheIndexAreErasedAfterTheRetention`.

**Cost.** Earlier states of the index stay for at least one more run, and in a busy cluster for `part-retention` more.
