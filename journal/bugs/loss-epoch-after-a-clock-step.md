# A lost disk joins a rebuild after a clock step

**Found by** a model that read the journal. It was not shown on real processes.

**How it showed.** An interrupted declaration of loss leaves its epoch on a disk, and a restore of the metadata loses that declaration. The clock steps back, and the next declaration gives the disk up under a lower epoch. A later rebuild used the disk.

**Cause.** A rebuild took every epoch at or above the minimum for proof that the disk had survived.

**Fix.** Within one log, a higher epoch follows the minimum. So a source with a higher epoch and without that minimum is left out too.

**Remaining.** Two such declarations get equal epochs if they begin in the same second of the clock, or if both clocks are behind an earlier declaration's. That needs a random id beside the epoch in every position, which was not attempted.

**Test.** `TestRebuildExcludesADiskWithTheEpochOfADeclarationThatTheLogHasLost`, whose last assertion is expected to fail.

**Cost.** One more varint in the offer of a disk; not measured.
