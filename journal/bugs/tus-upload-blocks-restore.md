# One tus upload made a new cluster refuse the restore

**Found by** a model tester of the backup.

**Symptom.** Every restore failed with "has had a bucket".

**Cause.** The load refused any index with a history, which the first resumable upload starts too.

**Fix.** From cluster version 5 on, the state records whether a bucket was ever created, and the load keeps an existing history.

**Rejected.** Requiring only that no bucket exists: a gateway may have cached the id of a deleted one, which a restored bucket can have.

**Test.** `TestRestoreFollowsAResumableUpload`.

**Cost.** One bit of state.
