# Uploads were late just after an outage

**Found by** `make test-faults` at 40,000 uploads and as many deletes a second, with the seed 17445860380617335358, which 0.2.0 passed. The bug is open.

**Symptom.** The metadata nodes were split for 4.2 s with no majority. For 2.5 s after the heal, the slowest uploads of each tenth of a second took 0.3 to 1.5 s.
Of those that began after the check's end of the outage, 142 took 1 to 1.08 s. The 16 other outages of the run had no late answer.

**Cause.** Unknown; no profile was taken. The first guess was a burst of delayed deletes, each of which takes twice the CPU time that it did in 0.2.0. But the history has only
51,000 deletes in the second after the heal, and 38,000 in the next. The check names a packet loss too, which began 0.8 s after the late uploads that it prints.

**Attempts to reproduce it** ran only that outage, with the same seed, on another machine of 32 cores that had other work. None had a late answer.

| Binary | Uploads/s | Longest commit after an outage |
|---|---|---|
| `a605827` | 40,000 | 224 ms |
| `a605827` | 56,000 | 574 and 257 ms |
| `a605827` | 60,000 | 649 ms |
| 0.2.0 | 56,000 | 121 ms |

In the run at 60,000, the client timed each upload's steps. After a heal, nearly all uploads needed one attempt, and both the assign and the put were slow, so no retry timer explains the delay.
The CPU profile of a volume server had no dominant function. This release works off its backlog more slowly than 0.2.0, which suggests that the failed run lacked CPU.

**Fix.** None, since we found no timer or loop to change.

**Test.** Only that run shows it. The same seed passed at `cee42de` on another machine, with a longest commit of 0.76 s.
