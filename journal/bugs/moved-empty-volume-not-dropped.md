# An empty volume was never dropped after a move

**Found by** a model that reran the operator tests after the fixes.

**How it showed.** Five sealed volumes without files stayed after a drain. The drain of another server had no target for them, and did not end.

**Cause**, from reading the code. A replica reports `MayHaveUncommitted` until it has compared its files with the sealed volume. If the target
and the two other replicas reported first, the move removed the source with `KeepsUncommitted`, which prevents the drop for good.

**Fix.** A move waits up to 5 s for an available source to clear the flag. The controller now tracks the age of a sealed volume during a move;
without that, the wait for a source that does have uncommitted files would not end. The conditions of a drop are unchanged.

A source that is unavailable, or takes over 5 s, sets `KeepsUncommitted` as before. [A later fix](empty-volume-never-dropped.md) drops those volumes.

**Tests.** `TestMoveWaitsForTheSourceToReportAfterTheSeal` and `TestSealedVolumeAgesDuringAMove`.

**Cost.** The move of a replica with uncommitted files takes at least 5 s. The volume has four replicas meanwhile.
