# A `Put` that returned `ErrTooLarge` took effect

**Found by** a model tester of the client. One server had a lower `max-file-size`, and the others paused. The hedge got the refusal and the first attempt saved the file, in 16 of 24 calls.

**Cause.** Only `NoSpace` was checked against other attempts.

**Fix.** Both refusals become `ErrSealed` if another request may have carried the content.

**Test.** `TestFramedPutReturnsTooLargeOnlyIfOneReplicaGotIt`, and the same for streams.

**Cost.** Content that is too large for every server gets `ErrSealed`, or 503, if its first attempt failed or was hedged.
