# A gateway without a token refused forms that started late

**Found by** a model tester of the import and the gateway. No release has the bug.

**Symptom.** A form that started 15 s before its upload token ended, and lasted 22 s, got 401. A volume server saved it.

**Cause.** The gateway buffered a form or gzip body for 150 s more, even past the end of a token that it could not renew.

**Fix.** A gateway without a token starts to stream 30 s before the upload token ends, or after 1 s if that time has passed.
The first fix took a `monitor` token for one that can renew, which another model tester found.

**Test.** `TestBufferingEndsBeforeATokenThatCannotBeRenewed` in `internal/gateway`.

**Cost.** In such a late form, a slow field after the file can look like a stall to the replica.
