# A second recovery issued the first one's volume ids

Found by a model tester of the operator's tools.

**Symptom.** With the servers of all newer volumes down, a second recovery issued ids 65,552 to 65,554 again. After their drop, the returning servers erased 300 files.

**Cause.** Each recovery skipped 65,536 ids above the highest volume that it saw, so two that saw the same volume started at the same id.

**Fix.** From cluster version 3 on, every position carries the next volume id, so any connected disk knows it. That covers the gap of `admin reserve` too.
The gap also grows with the recovery count, for version 2, and has a random part, for a recovery of which no present disk knows. If ids collide all the same,
[nothing is erased](foreign-drop.md).

**Tests.** `TestRecoveriesFromTheSameVolumeStartFarApart`, `TestPositionSuppliesTheHighestVolumeAndTheClusterVersion`.

**Cost.** Up to 6 bytes in each position. The ids last for about 250 recoveries, after which the command refuses.

**Also examined.** A rebuild could [forget the reservation itself](rebuild-forgets-import-settings.md).
