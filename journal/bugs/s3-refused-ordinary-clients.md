# S3 refused Terraform and older SDKs

**Found by** a model tester of public bug reports.

**Symptom.** Terraform could not create a bucket with tags, and waited in vain for its lifecycle rules. A completion with the root element `CompletedMultipartUpload` got 400.

**Cause.** The provider falls back only after certain error codes, and compares the reply with its request, including an empty `Prefix` and a header. Amazon S3 ignores the name of that root.

**Fix.** `Tags` gets `UnsupportedArgument`. The reply has the header and, from cluster version 5 on, the empty `Prefix`. A completion may have any root.

**Failed attempts.** None.

**Tests.** `clients_test.go` in `internal/api/s3`.

**Cost.** One field in a lifecycle rule.
