# A conditional multipart upload replaced the object that it should protect

**Found by** a model tester of the S3 API.

**Symptom.** minio-go sends `If-None-Match` or `If-Match` only with CreateMultipartUpload. All requests got 200, and the existing object was replaced.

**Cause.** The creation parsed the condition and discarded it.

**Fix.** From cluster version 5 on, the upload's row has the condition, and the index evaluates it at the creation and at the completion, whichever gateway sends that. Before that version, the creation gets 503.

**Failed attempts.** None.

**Tests.** `TestConditionOfACreationHoldsAtTheCompletion` in `internal/api/s3`.

**Cost.** Two fields in the row, and one more query for a conditional creation. Not measured.
