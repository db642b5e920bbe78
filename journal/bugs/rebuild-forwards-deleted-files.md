# After a rebuild, SeaweedFS served deleted files

**Found by** a model, while it fixed [absent parts](absent-part-counts-as-dropped.md).

**Symptom.** A rebuild lacked all parts of a forwarded volume. A file whose delete SeaweedFS had not applied got 200, and an import would have copied it.

**Cause.** A volume without a part counted as one without recorded deletes.

**Fix.** If the rebuild [may lack a part](skipped-ids-stop-forwarding.md), a volume without a part gets 503. No importer or delete may give it a new part, which would hide the doubt.
That ends with a complete rebuild, or with `admin recover --declare-loss`; the plan says so.

**Failed attempt.** Doubting after every rebuild stopped an import although all disks were present. The ids that an ordinary restart skips are exempt for the same reason.

**What remains.** A rebuild cannot notice a part of which no present disk has a trace: neither the count in a position, which is synced within 5 s, nor a volume that it shares with the part's servers.
That takes the loss of the metadata and of all replicas that have the delete.
Before cluster version 3 no command could end a 503, so there the rebuild needs `--accept-loss` instead.

**Why no rebuild can notice a part without a trace.** A cluster with the servers A, B and C forwards a volume that has no part. All three are powered off. Then:

1. Nothing happens.
2. The new servers D, E and F join. A delete that SeaweedFS does not apply is recorded in a part on them, and gets 202. They are powered off.

In both histories, all metadata disks are then lost, A, B and C start, and the metadata is rebuilt. Their disks were off while the histories differed, so they have the same bytes, as has SeaweedFS.
The first is a complete rebuild, and must serve the file. The second must not. Only a 503 after every rebuild, which is the failed attempt above, or a refusal of the delete would avoid that.
`TestRebuildNoticesAPartOfWhichNoPresentServerHasATrace` in `test/fencing` runs the second history, as an expected failure. The proof does not cover a present server that was running when D, E or F joined.

**Tests.** `TestPartThatARecoveryLacksIsNotTakenForDropped` in `test/imports`, and `TestRecoveryKeepsImportSettingsThatChangedNoVolume` for the end of the doubt.

**Cost.** After such a rebuild, all volumes that are not imported yet are unavailable until the operator acts.
