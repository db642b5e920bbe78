# `ok-to-stop` accepted the stop of a witness that every S3 write needed

- **Found by** a model tester of the [index's witnesses](index-rollback-of-last-seconds.md). No release had the bug.
- **Symptom.** With racks of 3, 1 and 1 servers, one small rack was lost and repaired. The stop of the other was accepted, and all S3 writes then got 503.
- **Cause.** The check counted only replicas and shards. The witnesses came later, and need no replica.
- **Fix.** The remaining servers with an available disk must include a quorum of the witnesses that the index gets, unless no metadata node has `--index`.
- **Failed attempts.** None.
- **Tests.** `TestStopMustLeaveAQuorumOfIndexWitnesses`.
- **Cost.** One more linearizable read for each check. Not measured.
