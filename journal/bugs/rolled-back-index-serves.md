# An empty or rolled-back index served as if it were current

**Found by** a model tester of the name index, and a model's design review.

**Symptom.** On copies of their disks, index nodes answered 404 for saved objects and accepted a revoked key. After the rollback of one PUT, a restore lacked 200 of 200 later objects.
If `restore-points` failed, the restore runbook started an empty index, whose audit advised deleting all 100 files.

**Cause.** The comparison with the archive ran beside the requests, compared only sequences, skipped an index without a bucket, and never ended while one archive file was unavailable. An empty `restore-point` counted as none.

**Fix.** The log's own confirmation, which the metadata uses, now gates queries, commands, clock reports and garbage. A node gets it from a confirmed peer, or by a comparison:
the archive has no later command, its last segment equals the journal, every file is available, and no other history is newer. An index without a history also needs a cluster without files of objects.
A restore, or `bootstrap --start-empty`, stores the ids of the archive's files as its waiver. A node without a confirmation archives only after the same comparison. The runbook stops at a failed step.

**Rejected.** Requiring a complete listing: a restart of the metadata with one volume server down marks every listing as incomplete, and S3 would wait for a declaration of loss.

**Tests.** `TestCopiesFromBeforeAnArchivedWriteNeverServe`, `TestCopiesFromBeforeTheFirstBucketNeverServe`, `TestLongerLogWithOtherCommandsHalts`, `TestEmptyIndexServesOnlyAfterAWaiver`, `TestRestoreRunbookStopsAtAFailedStepAndCanBeRepeated`.

**Cost.** After a restart of the index's majority, S3 waits for the metadata and for every file of the archive. The time was not measured.
