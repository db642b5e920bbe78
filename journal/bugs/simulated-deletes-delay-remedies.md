# The simulated operator deletes files instead of declaring a loss

**Found by** seed 93 of `make simulate-system`, at a development commit of release 0.4.1.

**Symptom.** After a rebuild without two lost servers, the cluster did not converge in 4 minutes, although the status and the 503 answers named the remedy.

**Cause.** The check "Unknown ids can be deleted" deleted the files without a holder one by one, and the operator acts only between passes. Many of those deletes took 10 s.
A replay shows why. Their volumes had one replica left, and a delete is acknowledged only once two have synced it. The server answers 503, "the file is deleted, but fewer than 2 replicas have recorded that",
and the Go client repeats a 503 for its retry timeout of 10 s. Both are as documented, so the product is unchanged.

**Failed attempt.** The check postponed its deletes until the waiver if a pass took over 2 minutes. Slow deletes before a waiver could then fail no seed.

**Fix.** The check sends 32 deletes at once, and returns the errors of the first batch that has any; it had ignored them. It postpones nothing, so their time counts toward the convergence.

**Test.** `make simulate-system SIMULATION_FLAGS="-index -fault=lost.servers"`. **Cost.** None in the product.
