# An imported file with a recorded delete was reported as erased

- **Found by:** a model's comparison of the manual's limits with its promises.
- **Symptom:** A file that was deleted between its import and the cutover kept its bytes until a later pass changed its volume, while `erased up to` passed the delete.
- **Cause:** Only an importer's publication turned recorded deletes into tombstones, and the inspection looked only at tombstones.
- **Fix:** The inspection of an import volume first deletes the files that the published map has for recorded deletes. A failure is an obstacle.
- **Not fixed:** A file that a pass has uploaded and not published is in no map, so it is found only after the next publication.
- **Test:** `TestImportedFileWithARecordedDeleteIsErased` in `test/fencing`.
- **Cost:** One metadata lookup for each inspection of an import volume, and one read of the map for each recorded delete after a restart or a new map; not measured.
