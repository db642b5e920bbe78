# An imported file with a recorded delete was reported as erased

- **Found by:** a model's comparison of the manual's limits with its promises.
- **Symptom:** A file that was deleted between its import and the cutover kept its bytes until a later pass changed its volume, while `erased up to` passed the delete.
- **Cause:** Only an importer's publication turned recorded deletes into tombstones, and the inspection looked only at tombstones.
- **Fix:** The inspection of an import volume first deletes the files that the published map has for recorded deletes. A failure is an obstacle.
- **Failed attempt:** That missed a file that a pass had uploaded and not published. Nothing tells its id, so every live file outside the map is now an obstacle, if the volume has a recorded delete.
  The inspection ends an abandoned lease, waits until the catalogs have the map, and deletes those files, as the next pass would. It keeps them during a suspension, and after the loss of a map, when they may be the last copies.
- **Test:** `TestImportedFileWithARecordedDeleteIsErased`, `TestUnpublishedFileWithARecordedDeleteIsErased` and `unpublished_files_test.go` in `test/fencing`.
- **Cost:** One metadata lookup for each inspection of an import volume, and one read of the map for each recorded delete after a restart or a new map, and then one of the whole map; not measured.
