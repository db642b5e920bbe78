# The importer skipped overwrites once an import volume was dropped

- **Found by:** a model tester of upgrades and imports.
- **Symptom:** Files with a TTL expired in Smalti, which dropped their import volume. SeaweedFS had newer versions. The last pass saved nothing, and switched the volume: 10 of 10 files got 404.
- **Cause:** The importer told an expiry from a delete by the expiry marks of the import volume, which its drop removes.
- **Fix:** Before the cutover every delete of a client is recorded, so a file of a dropped import volume without such a record makes the pass [copy the volume again](dropped-import-volume-counts-as-deletes.md).
- **Test:** `testOverwriteAfterDroppedPart` in `test/migration`.
- **Cost:** If a rebuild has also lost the record of a delete, the file is imported again, as the waiver of an import states.
