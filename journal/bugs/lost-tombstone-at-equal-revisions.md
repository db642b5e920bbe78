# An import undid a delete that one of two old replicas had lost

**Found by** a model tester of the import.

**Symptom.** Two replicas had the revisions 1 and 0 in the first pass. The first lost the tombstones of deletes that were sent directly to SeaweedFS, and the second was vacuumed. The files got 200 after the switch, without a refusal.

**Cause.** `refuseAmbiguousAbsences` compared the replica's revision with the stamp's, and both were 1.

**Fix.** The history records each key that a replica first lacks after a vacuum, with the stamp's revision. The key is refused until two replicas have it, or a vacuum of one that has it raises that revision.
The absences alone would not do: they outlast that vacuum, which is how an operator ends the refusal.

**Test.** `TestVacuumedDeleteOfOneOfTwoReplicasIsRefusedAtEqualRevisions`.

**Cost.** About 15 bytes of history for each such key, until the other replicas are read. Release 0.2.0 ignores them.
