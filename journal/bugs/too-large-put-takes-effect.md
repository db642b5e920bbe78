# A `Put` that returned `ErrTooLarge` took effect

**Found by** a model tester of the client. One server had a lower `max-file-size`, and the others paused. The hedge got the refusal and the first attempt saved the file, in 16 of 24 calls.

**Cause.** Only `NoSpace` was checked against other attempts.

**Fix.** After `TooLarge`, a hedged call waits for its other attempts. The error becomes `ErrSealed` only if the outcome of one is unknown, and the limit is not the token's. A first version returned `ErrSealed` after any hedge, and so hid lasting refusals on a busy machine.

**Test.** `TestHedgedPutWaitsForTheFirstReplicaAfterTooLarge`, `TestFramedPutReturnsTooLargeOnlyIfOneReplicaGotIt`, and the same for streams.

**Cost.** Content that is too large for every server gets `ErrSealed`, or 503, if an earlier attempt sent all of it and got no answer.
