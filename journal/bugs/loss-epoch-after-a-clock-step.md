# A lost disk joins a rebuild after a clock step

**Found by** a model that read the journal. It was not shown on real processes.

**How it showed.** An interrupted declaration of loss leaves its epoch on a disk, and a restore of the metadata loses that declaration. The clock steps back, and the next declaration gives the disk up under a lower epoch. A later rebuild used the disk.

**Cause.** A rebuild took every epoch at or above the minimum for proof that the disk had survived.

**Fix.** Within one log, a higher epoch follows the minimum. So a source with a higher epoch and without that minimum is left out too.

Two such declarations get equal epochs if they begin in the same second of the clock, or if both clocks are behind an earlier declaration's. So each has a random id, which a surviving disk syncs with the epoch.
A disk with the minimum epoch and another id is left out. If both declarations reached their minimum, the rebuild refuses, and names the two groups.

**Test.** `TestRebuildExcludesADiskWithTheEpochOfADeclarationThatTheLogHasLost`, `TestRebuildRefusesTwoDeclarationsWithOneMinimumEpoch`.

**Cost.** One more varint in the offer of a disk, and 19 bytes in a position after a declaration; not measured.
