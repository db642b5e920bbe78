# An upload that got 507 can turn out saved

**Found by** a model, from the code. Open.

**Symptom.** In simulation, two replicas had no space and the third stored the content, so the upload got 507. One full disk then got space, the other's server stopped, and all metadata nodes
restarted while the volume was open. The id then got 200, with the uploaded bytes. If all replicas run, it keeps its 404. The Go client's `Upload` deletes such an id.

**Cause.** After a restart of a majority, a replica [repeats an upload](undetected-restore.md) of which a silent replica may have the second copy, since the log may have lost its commit.

**Attempts.** Each was built and run.

| Attempt | Result |
|---|---|
| No repeat from one copy | The id keeps its 404, but so does a file that got 201: `TestUploadThatAnUndetectedRestoreLostIsNeverDenied` fails |
| 507 only after the third vote, if no replica may have the bytes | Three full disks give 507, but two give 503, since the third stores every upload. `TestFullDisks` fails, and the documented cause of a 507 no longer holds |
| The same, but the third replica first discards its copy, if it has given no other vote for the key | Both tests get the right answers. Two full disks still give 503 if the third replica is down, or has restarted since the volume's creation and so forgotten its votes |

The last one works, and was left out. It breaks the documented 507 in those two cases. It also erases content in an open volume without a delete, so a mistake in the count of votes would take a
copy of a saved file. `Discard` is made for keys that can no longer be committed, and saves a checkpoint for each call. An unexpected file is the smaller harm.

**Test.** `TestUploadThatGot507IsNotSavedAfterAMetadataRestart` is expected to fail with a stopped replica.
