# The simulation reports an orphan after a waiver

**Found by** seed 282 of `make simulate-system`, at a development commit of release 0.4.1. It was the only violation in 300 seeds.

**Symptom.** The Ownership invariant found one file that no row owns, in a cluster whose index was never restored.

**Cause.** The index deleted the file 2.3 s before the metadata and two volume servers were lost. Its volume kept one replica, and the operator waived that volume, after which the file was live again.
That fits a tombstone which only the two lost disks had, and a waiver gives up such deletes. No request reaches the file, and `admin index audit` reports it. The invariant demanded more than the manual.

**Fix.** The invariant keeps a set of permitted orphans. A waiver after the loss of two servers adds the files of its volumes whose delete was in the audit log before that loss.
The audit names no orphan, so the invariant compares the listings before and after `--delete-orphans`. The product is unchanged.

**Test.** `make simulate-system SIMULATION_FLAGS="-index -fault=lost.servers"`. **Cost.** None in the product.
