# A header disabled the signed hash of a presigned URL

**Found by** a model tester of the S3 API.

**Symptom.** With `x-amz-content-sha256: UNSIGNED-PAYLOAD`, the holder of a URL for one content stored any other.

**Cause.** That header needs no signature, and a header took precedence over the parameter of its name.

**Fix.** A header that differs from a parameter is refused, unless the parameter is `UNSIGNED-PAYLOAD`. Elsewhere: `x-amz-trailer` disabled a signed hash too, and a request with a signature in its headers ignored its `x-amz-*` parameters.

**Failed attempts.** None.

**Tests.** `TestHeaderDoesNotReplaceASignedPayloadHash` in `internal/api/s3/signature`, and `TestDigestIsNotDisabledByAnotherValue` in `internal/api/s3`.

**Cost.** None.
