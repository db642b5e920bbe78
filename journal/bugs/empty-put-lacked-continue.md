# boto3 hung after an empty PUT, or reported a refused one as saved

**Found by** model testers of the S3 API and of public bug reports.

**Symptom.** With the boto3 and the AWS CLI of Debian 12, the PUT after an empty one waited for the read timeout, or got the status of the empty one.

**Cause.** The HTTP server sent no `100 Continue` for an empty body. HTTP permits that, but those releases of botocore then keep the status for the next response on the connection.

**Fix.** The server sends it at once.

**Failed attempts.** None.

**Tests.** `TestEmptyBodyGetsTheContinueThatItExpects` in `internal/net/httpserver`.

**Cost.** One more write for such a request.
