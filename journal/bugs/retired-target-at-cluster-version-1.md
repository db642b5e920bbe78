# At cluster version 1, a rolled-back target erased the last intact copy

**Found by** a model, while it wrote a test for [repairs from a retired replica](displaced-copy-is-not-used.md). It was reproduced only in that simulation.

**Symptom.** A target copied a volume, stopped, and was rolled back. One file became corrupt on every replica. The target returned and erased its copy, so the file was lost.

**Cause.** [The comparison before an erasure](retired-target-trusts-corrupt-copies.md) was skipped at cluster version 1. Release 0.1.0 lacks its procedure.

**Fix.** A replica that a move created is compared at every cluster version. A replica of 0.1.0 counts as one that did not answer, so the store stays until another has the files.

**Not covered.** At version 1 an original replica is erased without a comparison, as before. Its move ended only after the target had read every file.

**Tests.** The case "volume of release 0.1.0" of `TestRetiredTargetSuppliesAFileThatNoReplicaIdentifies`. `TestRetiredTargetIsErasedAtClusterVersion1` checks that the space is still freed.

**Cost.** That of the comparison. While all replicas of the volume run 0.1.0, the retired one keeps its space, and repeats its first page and logs an error every 5 s. Neither was measured.
