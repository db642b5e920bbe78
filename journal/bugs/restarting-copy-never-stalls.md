# A large copy that kept failing never counted as stalled

**Found by** a model tester, by reading. It was reproduced only in the test below.

**Symptom.** A target whose copy of a large file always fails midway would keep its move, so no other disk would take over.

**Cause.** A failed copy frees its chunks. Each new attempt made the replica grow again, and any growth counted as progress.

**Fix.** After three decreases without a new maximum or a reported file, only a new maximum counts. Counting only maxima from the start was rejected: one restart of a long copy would erase a healthy target.

**Test.** `TestCopyThatKeepsStartingOverStalls`.

**Cost.** A target whose fourth attempt would have succeeded may be rolled back.
