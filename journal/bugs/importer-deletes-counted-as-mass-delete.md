# An importer's own deletes counted toward a mass delete

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A backup during an import exited with 6, and reported 185 deletes although clients had made 140.
- **Cause:** Every tombstone counted, also those of earlier maps and of the files of interrupted passes.
- **Fix:** A file of an import volume counts only if the map of the previous backup names it.
- **Test:** `TestOnlyFilesWithAnIDCountTowardAMassDelete` in `test/backup`.
- **Cost:** A backup reads the previous map of each import volume with new tombstones. Not measured.
