# An idle gateway applied replaced CORS rules

**Found by** a model tester of the S3 API.

**Symptom.** Of six concurrent requests, up to five allowed a removed origin, however long ago it was removed.

**Cause.** One caller refreshed an old row, and the others used it meanwhile. Its age counted from the end of the query.

**Fix.** No row is used a second after the start of its query. One caller refreshes it after half of that, and callers without a row share one query.
Elsewhere: a revoked access key could send bodies, which the index then refused, to an idle gateway at any later time. A cached key now lasts 10 s at most.

**Failed attempts.** None.

**Tests.** `TestConcurrentRequestsApplyNoExpiredCORSRules` and `TestRevokedKeyMaySendNoBodyToAnIdleGateway` in `internal/api/s3`.

**Cost.** Two queries a second for each bucket in use, instead of one. While the index takes over half a second for a query, requests also wait for that one. Not measured.
