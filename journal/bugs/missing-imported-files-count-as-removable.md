# A pass reported `isRemovable` although the cluster lacked files

- **Found by:** a model tester of backups, by reading.
- **Symptom:** After a cutover, files that `restore --skip-damaged` had skipped, or that were in a lost stripe, counted as imported.
  After a restart of the majority, `accept-loss` advised a pass that was refused.
- **Cause:** A pass checked only for lost replicas. A restored import volume without files was dropped, which counts as the delete of its files, also before the cutover.
- **Fix:** A pass copies again the mapped files without a commit, without a holder or in a lost stripe, and withholds `isRemovable` until it has.
  A delete may still reach the old file. So one map names that as superseded, and the next drops it unless it has a tombstone by then, as for a file that the source has deleted.
  A restored import volume is kept until the import is finished. The plan advises a pass only for a confirmed volume.
- **Failed attempt:** The pass only warned of such files, which a model reviewer did not accept as a fix.
- **Test:** `TestPassCopiesTheFilesOfASkippedSegmentAgain`, `TestFilesOfALostStripeAreCopiedAgainUnlessTheyAreDeleted`, `TestImportedFileWhoseHoldersAreLostIsCopiedAgain`, `TestWaiverPlanAdvisesAnImportOnlyIfThatIsPossible`.
- **Cost:** One scan of the map in each pass; not measured. A pass copies all files of a lost stripe, also the readable ones, and a backup counts the old files toward a mass delete.

**A gap in that fix.** A model tester of the latest fixes rebuilt the restored cluster's metadata before the cutover, and 30 of 40 files got 404. The rebuild raises the key limit by which the scheduler recognized a restored volume.
Now an empty import volume is kept after a rebuild too, until the import is finished (`TestEmptyImportVolumeIsKeptAfterARestoreOrARebuild`).
