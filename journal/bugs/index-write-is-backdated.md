# A write at the end of an index outage was backdated

**Found by** a model tester of the name index.

**Symptom.** PUTs and tus uploads got the time from before the outage. With a lifecycle day of 6 s, objects got 404 within 2 s of their 200.

**Cause.** A write that had waited 200 ms for the clocks of a majority proceeded with the old log time. A report could also be one that had read its clock before the request.

**Fix.** A write is proposed only after a majority has reported clocks that were read at most 625 ms before it arrived. Otherwise it gets 503, and the gateway repeats it.

**Test.** `TestWriteAtTheEndOfAnOutageIsNotBackdated`.

**Cost.** Not measured. Writes wait while no majority reports its clock.
