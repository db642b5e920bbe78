# A corrupt collection name crashed a metadata node

- **Found by:** a model tester of upgrades, and a model that upgraded a node of release 0.4.0 in a test of [that name's corruption](snapshot-load-corrupts-import-collection.md).
- **Symptom:** The node panicked at its start with "label value is not valid UTF-8", so no finalize could repair the name.
- **Cause:** The metrics of collections took the name of each volume's class as a label.
- **Fix:** The status and the metrics report such a name as a quoted string.
- **Test:** `TestCorruptCollectionNamesAreReported` in `internal/meta/controller`, and `TestNodeThatDivergedAtRelease040Halts` in `test/imports`.
- **Cost:** None.
