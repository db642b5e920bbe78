# A second rebuild completed a partly restored volume

**Found by** a model tester of the rebuild, on real processes.

**How it showed.** A restore from a backup was killed, and the metadata was rebuilt twice. The files that were still to come got 503 after the first rebuild, and 404 after the second.

**Cause.** Only the state `DRAINING` told an unfinished restore from an absent disk. The first rebuild sealed the volume, so the second, with every disk, cleared `may_lack_files`.

**Fix.** The first rebuild sets `incomplete_since_recovery` to its maximum. Later ones keep the flag of such a volume, until its waiver.

**Test.** `TestPartlyRestoredVolumeStaysIncompleteInEveryRebuild`.

**Cost.** Four more bytes for such a volume; not measured.
