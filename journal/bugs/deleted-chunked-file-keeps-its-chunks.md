# The chunks of a deleted chunked file stay readable

- **Found by:** a model tester of the import's fixes, as an exclusion and two leads; a model reproduced the leads.
- **Symptom:** The delete of an imported chunked file gets 202, or `restore --skip-damaged --exclude` exits with 0, and the ids of its chunks still serve the content.
- **Cause:** The absence of the chunk list counts as proof that the chunks are deleted, although a restore may have skipped it, or a waiver dropped it. A delete that is only recorded reads no list.
- **Failed attempt:** 88262385 accepted only the list's tombstone as that proof. Without it the delete got 503 and the restore exited with 1, until a pass had deleted the chunks that the manifest in SeaweedFS's volume names.
  Another model tester found two regressions, so it was reverted:
  - After `smalti rm` of a refused manifest, a pass deleted chunks that a live manifest in another volume shared, and that file could not be imported. A pass sees only some volumes, so it cannot know all owners of a chunk. The `rm` of an id with a damaged cookie deleted the chunks of the intact file too.
  - Ordinary deletes empty an import volume, whose drop removes the tombstones. Repeated deletes then got 503 until the import was finished, and `restore --exclude` exited with 1 for good.
- **Not fixed:** The map and the remaining import volumes are the same after that drop as after a waiver. A fix needs a durable record of the deleted lists, which is a new format.
- **Test:** `TestExclusionTakesTheChunksOfADamagedChunkList` expects the failure. `TestPassKeepsTheChunkThatADeletedManifestSharesWithALiveOne` and
  `TestDeleteAndExclusionSucceedAfterTheDropOfAChunkList` fail with the attempt. All are in `test/backup`.
- **Cost:** None.
