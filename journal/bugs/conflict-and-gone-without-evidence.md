# 409 for an id without content, and 410 for one that nobody deleted

**Found by** model testers of request histories and of the operator's tools.

**Symptom.** When three contents raced for an id and each replica took another, all got 409, and reads got 404 for good. After `admin seal --immediate` of an empty volume, uploads to its ids got 410.

**Cause.** Two votes for other content counted as a conflict, although the lookup had just said that the file was not saved. A dropped volume counted as a delete of all its ids.

**Fix.** Both get 503 `sealed`, which asks for a new id. 409 now needs a saved file. A volume is not dropped while a replica reports an upload, whose commit would find the id deleted.

To delay the drop until all ids have expired was rejected: it delays the release of space, and a later upload would still get 410.

**Tests.** `TestVotesForTwoOtherContentsAreNoConflict` and `TestDroppedVolume` in `internal/volumeserver`; `TestVolumeIsNotDroppedUnderAnUpload`.

**Cost.** The metadata keeps no tombstones of a dropped volume, so an upload to an id that really was deleted in it also gets 503 `sealed`, not 410. A drop can come 2 s later.
