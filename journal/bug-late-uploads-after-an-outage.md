# Uploads are late while the cluster catches up after an outage

**Found by** `make test-faults` at 40,000 uploads and as many deletes a second, with the seed 17445860380617335358, which 0.2.0 passed. The bug is open.

**Symptom.** The metadata nodes were split for 4.2 s with no majority. For 2.5 s after the heal, the slowest uploads of each tenth of a second took 0.3 to 1.5 s.
Of those that began after the check's end of the outage, 142 took 1 to 1.08 s. The 16 other outages of the run had no late answer.

**Probable cause.** The deletes that fell due during the outage arrive at once, and each takes twice the CPU time that it did in 0.2.0, since two replicas sync its tombstone.
The check names a packet loss too, but that began 0.8 s after those uploads. No profile was taken.

**Fix.** None was tried. The Go client could let its deletes yield to its uploads.

**Test.** Only that run shows it.
