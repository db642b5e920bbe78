# The simulation reports an orphan after a waiver (open in the check)

**Found by** seed 282 of `make simulate-system`, at a development commit of release 0.4.1. It was the only violation in 300 seeds.

**Symptom.** The Ownership invariant found one file that no row owns, in a cluster whose index was never restored.

**Cause.** The index deleted the file 2.3 s before the metadata and two volume servers were lost. Its volume kept one replica, and the operator waived that volume, after which the file was live again.
That fits a tombstone which only the two lost disks had, and a waiver gives up such deletes. No request reaches the file, and `admin index audit` reports it.

**Not fixed.** The invariant allows no orphan after a waiver, so it demands more than the manual. It should allow exactly the files of waived volumes that were deleted before the loss. The product is unchanged.
