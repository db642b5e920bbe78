# A returned part offset an absent one

**Found by** a model tester of the import.

**Symptom.** A part returned after its loss was declared, and the next rebuild lacked the part of another volume. That was forwarded, and 20 of 20 deleted files got 200.

**Cause.** The rebuild compared the [count in the newest position](skipped-ids-stop-forwarding.md) with all parts that it found, also those that this log never had.

**Fix.** A disk reports the last log that had each part. One that the newest log lacked offsets only the volumes that this log already counted as absent, which a position now has separately.

**Second case.** One rebuild's loss was declared, a second lacked another part, and only the first part returned for a third. Beside SeaweedFS 4.18, 10 of 10 deleted files got 200.
A position now names the last log with a declared loss, and a part that no disk saw in that log or later offsets nothing. The ids of lost parts cannot be recorded instead, since no source of that rebuild knew them.

**Third case,** from another model tester. A rebuild kept that log's number only if it counted a part as absent, so one more rebuild after the declaration brought the second case back.
Every rebuild now keeps it, and a position has it even while no part exists. The tests are `TestDeclaredLossOutlastsARebuildThatLacksNoCountedPart` and `TestPositionHasADeclaredLossWhileNoPartExists`.

**What remains.** Absent parts are still a count, which [a part without a trace](rebuild-forwards-deleted-files.md) offsets when it returns. [A search of the digest](rebuilds-misjudge-absent-parts.md) failed to tell them apart.
Requiring an equal digest would keep the 503 after a complete rebuild with such a part. `TestUncountedPartDoesNotOffsetAnAbsentOne` is an expected failure.

**Tests.** `TestReturnedPartOffsetsOnlyAnImportThatWasAlreadyAbsent` in `internal/recovery`, and `TestLostPartDoesNotOffsetAPartThatTwoRebuildsLack` in `test/fencing`.

**Cost.** Two position fields of cluster version 3, which are empty unless a part is absent or a loss was declared. A part whose present disks all missed the log of the declaration counts as lost, so the 503 may need another declaration.
