# A repeated upload counted a corrupt copy

**Found by** a model tester of the storage engine, by reading.

**Symptom.** Two replicas stored an upload that was not committed, and a byte of each copy changed. The repeat got 201, and no replica had intact content.

**Cause.** A replica that had a copy voted from the digest in its header, and dropped the bytes of the repeat.

**Fix.** The replica reads its copy before it votes. If that fails, it stores the repeat with the mode `Rewrite`, which replaces only the same content, keeps the first attempt's attributes, and invalidates the old record.
A stream verifies the copy as its content arrives, and after a corrupt block writes the verified prefix and the rest of the stream. A rewrite without space votes "unknown", since a record exists.

**Rejected.** Refusing the vote: the id could never be saved, also by a replica that repeats an acknowledged upload after a rebuild. Reading a streamed file at its end: the vote would miss its deadline.

**Tests.** `TestRepeatedUploadRewritesCorruptCopies`, `TestRepeatedUploadKeepsIntactCopies`, `TestRewriteReplacesOnlyTheSameContent`.

**Cost.** A repeat reads the file on each replica that has it. A corrupt header, or a corrupt copy under a weak digest scheme, still gives no vote. No format change.
