# A restore revived revoked S3 access keys

**Found by** a model that reviewed the manual's limits.

**Symptom.** A key that was revoked after the last backup worked in the restored cluster until the operator revoked it again.

**Cause.** The restore created every key of the backup, which cannot know later revocations.

**Fix.** It creates only the keys that `--access-keys` names, and prints the others. The flag also works after the restore has finished.

**Test.** `TestOnlyNamedAccessKeysAreRestored`.

**Cost.** One flag in each restore of a cluster with S3 clients.
