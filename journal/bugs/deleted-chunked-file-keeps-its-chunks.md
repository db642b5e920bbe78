# The chunks of a deleted chunked file stayed readable

- **Found by:** a model tester of the import's fixes, as an exclusion and two leads; a model reproduced the leads.
- **Symptom:** The delete of an imported chunked file got 202, or `restore --skip-damaged --exclude` exited with 0, and the ids of its chunks still served the content.
  A pass that copied a lost import volume again served such chunks anew.
- **Cause:** The absence of the chunk list counted as proof that the chunks were deleted, although a restore may have skipped it, or a waiver dropped it.
  A pass also removed the list of any deleted file, even after a delete that had failed at a chunk or was only recorded.
- **Fix:** Only the tombstone of the list is that proof, and nothing else writes one. Without it the delete gets 503, and a restore exits with 1 and names the files.
  A pass reads the manifest of each such file from SeaweedFS's volume, records the deletes of its chunks, and then removes the list from the map. It does the same for a recorded delete of a file that the map lacks.
  It requires a tombstone or a record for the file, and omits a key on which the replicas disagree. It sends nothing to SeaweedFS.
- **Not fixed:** Once the import is finished, no pass can run, so the delete gets 202 and the chunks stay. Only the lost list had their ids: the remaining disks are the same
  whichever files were its chunks (`TestDeleteTakesTheChunksOfASkippedChunkListAfterTheFinish`).
- **Test:** `TestDeleteTakesTheChunksOfASkippedChunkList` and `TestExclusionTakesTheChunksOfADamagedChunkList` in `test/backup`,
  `TestPassDeletesTheChunksOfRecordedDeletes` and `TestCopyOfALostImportVolumeServesNoChunkOfADeletedFile` in `test/imports`.
- **Cost:** Until the import is finished, a repeated delete of a chunked file fetches the bitmaps of its volume, and gets 503 until a pass if deletes have emptied the import volume of its list.
  The list of an expired file, or of one that SeaweedFS has deleted and vacuumed, may stay, at 16 bytes a chunk. Not measured.
