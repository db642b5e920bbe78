# The importer kept an outdated expiry, or none

- **Found by:** a model tester of upgrades and imports.
- **Symptom:** A TTL that was renewed before a vacuum, or dropped by a later `--drop ttl`, stayed in effect, with exit code 0. An empty file of a volume with a TTL never expired.
- **Cause:** Versions were compared by content, name and counts, and a vacuum resets the counts. An empty needle has no TTL field.
- **Fix:** A pass also compares the expiry. Before the cutover it saves the file again, and after it refuses the file. An empty file takes the TTL of its volume.
- **Test:** `testChangedExpiry` and `testExpiryOfEmptyFile` in `test/migration`.
- **Cost:** One more upload if replicas of different revisions round an expiry differently. After the cutover, a renewal within a minute of the imported upload counts as another replica's copy of it. Not measured.
