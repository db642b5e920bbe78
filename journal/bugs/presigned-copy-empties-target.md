# A presigned copy emptied its target

**Found by** a model tester of the fixes to S3. It was a regression of [the table of honored conditions](s3-ignored-conditions.md), and in no release.

**Symptom.** CopyObject and UploadPartCopy with `x-amz-copy-source` in the query got 200, and stored an empty object.

**Cause.** The table made a copy a route of its own, which was chosen by the header. The query's parameters become headers only later, with the signature.

**Fix.** The route is chosen by the header or the query.

**Test.** `TestCopySourceInTheQuerySelectsACopy`.

**Cost.** None.

The same tester found that the HAProxy example hid a client's close from the gateway, so that [a late write](late-s3-write-replaces-later-one.md) still took effect. It now has `option abortonclose`; only that tester's run covers it.
