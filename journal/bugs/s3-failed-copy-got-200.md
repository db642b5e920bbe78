# A copy on full disks got the status 200

**Found by** a model tester of the S3 API.

**Symptom.** minio-go 7.0.90 reported a success, so a rename by copy and delete lost the object.

**Cause.** The gateway sent an early 200 after 10 s, which is also the time for which it retries. That client decodes any well-formed document as a result.

**Fix.** The early status follows after 25 s, which is later than the default timeouts. An error after it leaves the document and the HTTP body unterminated, so a decoder and the transport both fail.

**Failed attempts.** None.

**Tests.** `copy_test.go` in `internal/api/s3`.

**Cost.** A client of a long copy needs a read timeout above 25 s. After an early status, it reports a broken response and not the error code.
