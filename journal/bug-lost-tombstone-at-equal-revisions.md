# An import can undo a delete that one of two old replicas has lost

**Found by** a model tester of the import. The bug is open, and 0.2.0 has it too.

**Symptom.** Two replicas had the revisions 1 and 0 in the first pass. The first lost the tombstones of deletes that were sent directly to SeaweedFS, and the second was vacuumed. The files got 200 after the switch, without a refusal.

**Cause.** `refuseAmbiguousAbsences` compares the replica's revision with the stamp's, and both are 1.

**Why it is open.** `history.Absences` records the new vacuum, but keeps that after a vacuum of the replica that has the file, which is how an operator ends the refusal. A fix needs a further record in the history. None was tried.

**Test.** `TestVacuumedDeleteOfOneOfTwoReplicasIsRefusedAtEqualRevisions` in `internal/importer`, an expected failure.
