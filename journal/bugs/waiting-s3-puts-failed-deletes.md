# S3 PUTs that waited in an outage failed deletes

**Found by** a model's reading of the gateway's limiters. A model tester of histories then showed it on full disks, where 23 of 40 deletes failed.

**Symptom.** While no file could be saved, a delete got 503 `SlowDown`, although it needs only the index.

**Cause.** Small PUTs and deletes shared one limit on the calls in progress, which the waiting PUTs filled.

**Fix.** Deletes have their own limit.

**Failed attempts.** None.

**Test.** `TestPutsThatWaitForVolumeServersFailNoDelete` in `internal/api/s3`.

**Cost.** An overloaded index gets up to 128 more concurrent calls from each gateway, by calculation. Not measured.
