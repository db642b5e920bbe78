# An importer's own deletes counted toward a mass delete

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A backup during an import exited with 6, and reported 185 deletes although clients had made 140.
- **Cause:** Every tombstone counted, also those of earlier maps and of the files of interrupted passes.
- **Fix:** A file of an import volume counts only if the map of the previous backup names it. If that backup has no map, the cluster's map decides; if that is gone too, every file counts.
- **Failed attempt:** The first fix read only the previous backup's map. After a backup during an import's first pass, no delete of its files counted.
- **Test:** `TestOnlyFilesWithAnIDCountTowardAMassDelete` and `TestDeletesCountIfThePreviousBackupHasNoMap` in `test/backup`.
- **Cost:** A backup reads the previous map of each import volume with new tombstones. Not measured.
