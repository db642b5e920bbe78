# A replica that was replaced while it was down erased the last intact copy

**Found by** a model tester of the rebuild. The model that fixed it added the cases of corrupt content, a partition and an open volume.

**Symptom.** A verified original replica was replaced while its server was down. A file then became corrupt on all three members. The server returned and erased its replica at once, with or without a rebuild of the metadata. The file got 503 for good.

**Cause.** Such a replica skipped the [comparison of a retired target](retired-target-trusts-corrupt-copies.md), since its successor had read every file. But that read may be arbitrarily old.

**Fix.** It is skipped only if the process had the replica open at its retirement, and a heartbeat had succeeded in the 5 s before. A source that a recovery may have reinstated does not qualify either, as its target reads nothing.
Any other original replica has the members verify their content, and offers the copies that its catalog proves.

**Rejected.** Comparing only in rebuilt volumes misses the plain case. Comparing always would delay every drain.

**Not covered.** Cluster version 1, whose servers may lack the call.

**Test.** `TestSourceThatMissedItsReplacementSuppliesTheLastIntactCopy`. On real processes, all 30 reads get 200, with and without a rebuild.

**Cost.** A returning server frees each replaced replica only after another has read the volume's live files, which `repair-rate` does not limit; not measured. The move of a running source is unchanged.

**On a full disk,** the source could not write its displaced copy, and so never offered it. A model tester of this fix saw the file at 503 for 75 s. It is now offered from the store, and that run repaired it within 60 s.
