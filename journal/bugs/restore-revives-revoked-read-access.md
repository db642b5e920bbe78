# A restore revived revoked read keys and public buckets

- **Found by:** a model that reviewed the manual's limits.
- **Symptom:** A read key that was replaced after the last backup signed valid tokens in the restored cluster. A bucket that was made private after it was public again.
- **Cause:** The restore copied both settings from the backup, which cannot know later revocations.
- **Fix:** As for access keys, the restore grants only what `--read-keys` and `--public-buckets` name, and prints the rest. The privacy of a collection never changes, so it is still copied.
- **Test:** `TestRestoreRevivesNoRevokedReadKeyOrPublicAccess` in `test/backup`.
- **Cost:** Two flags in the restore of a cluster that signs its own tokens or has public buckets.
