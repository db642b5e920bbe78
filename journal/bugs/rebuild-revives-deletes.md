# Deleted files were served after every replica had returned

Found by a model tester of the operator's tools, and a model's review.

**Symptom.** After a rebuild, 198 of 200 deleted files were served although the absent replica was back. After a rebuild from an outdated replica list, deletes were never repeated,
and a second rebuild did not include the returned files. One damaged byte of a catalog discarded all later tombstones.

**Cause.** A drop replaces a catalog's tombstones, and only tombstones were repeated, by members only. Replicas above the outdated next id were neither members nor retired.
The catalog's reader stopped at the first bad frame.

**Fix.** A disk repeats a drop with the volume's secret as deletes of all its files, and checks every volume of its catalog after a start. A volume that may lack files skips 256
replica ids, and a later rebuild adopts an unlisted replica that has files of its own. The reader continues at the next intact frame, and a rewrite has one frame for each entry.

A model tester of this fix had over 90 of 100 deleted files served after a drop that 0.2.0 recorded, which has no secret. It now gets that of the preceding entry in the file.

**What remains.** Once 0.2.0 has rewritten the file, that entry is gone, and [the drop is not repeated](drop-without-secret.md).

**Tests.** `TestReturningReplicaRepeatsTheDropOfItsVolume`, `TestRecoveryFromAnOutdatedReplicaListDeniesNoFileAndIsCompletedLater`, `TestDamagedByteTakesOnlyItsFrame`,
`TestVersion2DropGetsTheSecretOnlyWithinOneLog`.

**Cost.** At a start, one call for each rebuilt volume that the disk no longer has. It is unmeasured.
