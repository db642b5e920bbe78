# The uploads of a batch of commits were answered one after another

**Found by** `make test-faults`, before [release 0.4.1](../release-checks.md#release-041).

**Symptom.** 861 uploads took up to 1.26 s, 45 s after the latest fault began. Only one server logged slow uploads, with 340 ms for replication and 878 ms for the commit.

**Cause.** It is inferred, since no profile was taken. A commit fails after 700 ms, and these succeeded, so at least 178 ms passed in the server, outside its call. The slow uploads ended a few at a time
over 0.6 s, while that server answered others in 30 to 270 ms, and the metadata nodes answered lookups in 40 ms.

One goroutine ran the callbacks of a batch of up to 4,096 commits. Each takes the write lock of its replica twice, and so waits for the readers and then for a thread. With 3 threads and thousands of runnable goroutines, those waits add up.

**Fix.** A goroutine runs at most 32 callbacks of a successful batch.

**Test.** `TestDelaysOfCallbacksDoNotAddUpInALargeBatch` gives each callback a wait of 0.5 ms. A full batch took 2.2 s before the fix. The test does not show that this was the cause in the run.

**Cost.** One goroutine for each 32 entries after the first 32. Not measured.
