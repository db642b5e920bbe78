# A skipped map left an imported volume at 503

- **Found by:** a model tester of the backup.
- **Symptom:** After `restore --skip-damaged`, all ids of the volume got 503, `ls` failed, and the status was healthy.
- **Cause:** The restored state named a map that was never uploaded.
- **Fix:** The restore reads the map before it creates the import volumes, and gives it up only with `--skip-damaged`. After a cutover, that suspends the import as a waiver does, and so does a skipped import volume of an unfinished import. The status reports a lost map also in a finished import.
- **Failed attempt:** That alone missed a map that was damaged after the first read. The restore now also checks before the seal that the cluster has the map, and otherwise gives it up with an ordered command.
- **Test:** `TestMapThatIsDamagedDuringARestoreIsNotReferenced`, `TestSkippedMapOrImportVolumeCanBeImportedAgain` and `TestStatusReportsTheSkippedMapOfAFinishedImport` in `test/backup`.
- **Cost:** The intact files of that volume lose their ids, and must be imported again.
