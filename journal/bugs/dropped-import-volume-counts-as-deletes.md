# A pass took a lost import volume for deleted files

- **Found by:** two model testers, of the operator's tools and of the latest fixes together.
- **Symptom:** A pass reported `isRemovable` without a warning, although 30 of 40 files got 404 and SeaweedFS had their only copy. Their import volume was waived,
  was skipped by `restore --skip-damaged`, or was restored empty and dropped by a `finish-import` that was then undone.
- **Cause:** Each file of an absent import volume counted as deleted, or before the cutover as expired. A pass also deleted the intact overwrite of such a file.
- **Fix:** Only a tombstone or a recorded delete proves a delete. Without one, a pass before the cutover copies the volume again. After it, the pass names each such id that
  its replicas have, and withholds `isRemovable`. A delete of that id is recorded, which ends the doubt.
- **Rejected:** To copy those files after the cutover. The remaining disks are the same if their deletes emptied the import volume, so deleted files could return.
  A mark at the waiver or the restore would miss those that release 0.4.0 has made.
- **Test:** `TestFilesOfAWaivedImportVolumeKeepTheirSourceUntilTheyAreDeleted` in `test/imports`, and `TestPassCopiesTheFilesOfAnImportVolumeThatWasDroppedBeforeTheCutover` in `test/backup`.
- **Cost:** If deletes empty a whole import volume between the cutover and the last pass, they must be repeated. If expiry does before the cutover, the other files are copied again. Not measured.
