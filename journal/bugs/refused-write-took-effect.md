# An upload that got 401 was saved

**Found by** a model tester of clocks.

**Symptom.** While the clocks of two replicas were over 5 minutes fast, a gateway answered 401 to two uploads that were then served.

**Cause.** A hedged call returned after the refusals of a majority, while the third replica still ran its attempt.

**Fix.** The call waits up to 0.5 s for running attempts. If the outcome of one stays unknown, an upload or delete fails as unavailable.

**Test.** `TestWriteIsUnauthorizedOnlyIfNoAttemptCanTakeEffect`.

**Cost.** While a replica is silent, an invalid token may get 503, or its 401 up to 0.5 s later.
