# S3 accepted conditions and digests that it did not check

**Found by** a model tester of the S3 API.

**Symptom.** `If-Match` had no effect on PutObjectTagging, GetObjectAttributes and DeleteObjects, nor had `x-amz-if-match-size` on PutObject, or a date such as `Tue, 3 Jun 2008`. A copy onto itself kept a multipart ETag.

**Cause.** Each operation read the headers that it knew, and nothing looked at the others. A date that did not parse counted as no condition.

**Fix.** Each route states the checks that it evaluates, and any other one gets 501. The digests of a body that the operation does not read are verified for it. Dates in the usual other forms are parsed, and malformed ones refused. A multipart object that is copied onto itself with `x-amz-checksum-algorithm` is rewritten. Without that header it keeps its content and ETag.

**Failed attempts.** Rewriting every multipart object that is copied onto itself. A model tester showed that a change of metadata then failed above `max-file-size`.
Comparing the `Content-MD5` of CreateMultipartUpload and CopyObject with their empty body: the SDK for Java 1.x sends that of the object.

**Tests.** `honored_test.go` in `internal/api/s3`, which sends each false condition and digest to every route.

**Cost.** That rewrite has the limit of 5 GiB of every copy. The time of the check is not measured.
