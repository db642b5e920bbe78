# Deletes waited for a rack that was cut off

**Found by** `make test-faults-overlapping` at `da66c31`, with the seed 20270108 and an upgrade from 0.2.0. The bug is open.

**Symptom.** One rack was cut off for 6.2 s. A lookup named three servers for a volume, one of them in that rack. Deletes at the other two got 503, "fewer than 2 replicas have recorded that",
until the partition ended. 46 deletes of the Go client and the gateways were late.

**Cause.** Unknown. Two servers had swapped disks between racks 24 s earlier, and one of the volume's three locations had changed since. `status --check` had passed three times in between.
Each error names only the cut-off server, so both others synced the tombstone, and one of them did not count.
Either it was the target of a move, or the servers had an outdated list of the replicas. Nothing refreshes that list when a call times out.

**Fix.** None was tried.

**Test.** Only that run shows it.

**Also in that run.** Eight downloads broke off before the upgrade had ended. The seven that the log names were at servers of 0.2.0, which end a download when its file is deleted; we did not check that each had such a delete.
The check allows that for no release. Its spare server was never upgraded, so it was refused after the finalize. It is upgraded now.
