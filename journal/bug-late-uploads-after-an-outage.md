# Uploads were late just after an outage

**Found by** `make test-faults` at 40,000 uploads and as many deletes a second, with the seed 17445860380617335358, which 0.2.0 passed. The bug is open.

**Symptom.** The metadata nodes were split for 4.2 s with no majority. For 2.5 s after the heal, the slowest uploads of each tenth of a second took 0.3 to 1.5 s.
Of those that began after the check's end of the outage, 142 took 1 to 1.08 s. The 16 other outages of the run had no late answer.

**Cause.** Unknown; no profile was taken. The first guess was a burst of delayed deletes, each of which takes twice the CPU time that it did in 0.2.0. But the history has only
51,000 deletes in the second after the heal, and 38,000 in the next. The check names a packet loss too, which began 0.8 s after the late uploads that it prints.

**Fix.** None was tried.

**Test.** Only that run shows it.
