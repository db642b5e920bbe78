# A pass reported `isRemovable` although the cluster lacked files

- **Found by:** a model tester of backups, by reading.
- **Symptom:** After a cutover, files that `restore --skip-damaged` had skipped, or that were in a lost stripe, counted as imported.
  After a restart of the majority, `accept-loss` advised a pass that was refused.
- **Cause:** A pass checked only for lost replicas. A restored import volume without files was dropped, which counts as the delete of its files, also before the cutover.
- **Fix:** A pass counts the mapped files without a commit, without a holder or in a lost stripe, warns, and withholds `isRemovable`. It does not copy them, since a delete may still reach the old file.
  A restored import volume is kept until the import is finished. The plan advises a pass only for a confirmed volume.
- **Failed attempt:** A pass copied them again, and released the old file in the next map. A model tester of the import's fixes found two wrong answers, so that was undone.
  The delete of a chunked file whose chunk list was missing got 202, and the pass then served its chunks again. A chunk looks like any file, and its list may belong to another volume.
  `restore --deleted-since` names files by the newest map, so it missed files that were deleted after the copy, and took the old files of live ids for deleted ones.
- **Test:** `TestFilesOfASkippedSegmentDoNotCountAsImported`, `TestPassDoesNotServeTheChunksOfADeletedFileAgain`, `TestLostStripeKeepsTheSourceOfItsImportedFiles`, `TestImportedFileWhoseHoldersAreLostIsMissing`, `TestFilesOfALostStripeAreMissing`, `TestWaiverPlanAdvisesAnImportOnlyIfThatIsPossible`.
- **Cost:** One scan of the map in each pass; not measured.

**A gap in that fix.** A model tester of the latest fixes rebuilt the restored cluster's metadata before the cutover, and 30 of 40 files got 404. The rebuild raises the key limit by which the scheduler recognized a restored volume.
Now an empty import volume is kept after a rebuild too, until the import is finished (`TestEmptyImportVolumeIsKeptAfterARestoreOrARebuild`).

**Still open.** No pass copies the missing files. A copy could serve the chunks of a deleted file, [which stay if its chunk list is lost](deleted-chunked-file-keeps-its-chunks.md).
The 404 of a skipped file is the loss that `--skip-damaged` accepts, as for any other file; a 503 would end only with its delete.

**Also open,** from the same tester. No disk of a restored cluster knows that an import volume was dropped, so after a rebuild it counts as lost, and passes are refused (`TestPassSucceedsAfterADropARestoreAndARebuild`).
