# The simulated operator deletes files instead of declaring a loss

**Found by** seed 93 of `make simulate-system`, at a development commit of release 0.4.1.

**Symptom.** After a rebuild without two lost servers, the cluster did not converge in 4 minutes, although the status and the 503 answers named the remedy.

**Cause.** The check "Unknown ids can be deleted" deletes the files without a holder one by one. With only two servers in service, many of these deletes took 10 s each.
The first pass took 9 minutes, and the operator acts only between passes, so it applied no remedy at all. The manual puts these deletes after the servers' start and the waiver.

**Fix.** If a pass exceeds `unknownIDDeleteTimeout` before the waiver of two lost servers, the check fails, and postpones the remaining deletes until the waiver.
Shorter passes are unchanged, so that other seeds keep their histories. The product is unchanged.

**Test.** `make simulate-system-seed SEED=93`. **Cost.** None in the product.

**What the check no longer sees.** Slow deletes before that waiver cannot fail a seed now, as a second model's review pointed out. Why they take 10 s is not established.
