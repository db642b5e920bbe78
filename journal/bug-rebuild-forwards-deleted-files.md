# After a rebuild, SeaweedFS served deleted files

**Found by** a model, while it fixed [absent parts](bug-absent-part-counts-as-dropped.md).

**Symptom.** A rebuild lacked all parts of a forwarded volume. A file whose delete SeaweedFS had not applied got 200, and an import would have copied it.

**Cause.** A volume without a part counted as one without recorded deletes.

**Fix.** If the rebuild [may lack a part](bug-skipped-ids-stop-forwarding.md), a volume without a part gets 503. No importer or delete may give it a new part, which would hide the doubt.
That ends with a complete rebuild, or with `admin recover --declare-loss`; the plan says so.

**Failed attempt.** Doubting after every rebuild stopped an import although all disks were present. The ids that an ordinary restart skips are exempt for the same reason.

**What remains.** A rebuild cannot notice a part of which no present disk has a trace: neither the count in a position, which is synced within 5 s, nor a volume that it shares with the part's servers.
That takes the loss of the metadata and of all replicas that have the delete.
Before cluster version 3 no command could end a 503, so there the rebuild needs `--accept-loss` instead.

**Tests.** `TestPartThatARecoveryLacksIsNotTakenForDropped` in `test/imports`, and `TestRecoveryKeepsImportSettingsThatChangedNoVolume` for the end of the doubt.

**Cost.** After such a rebuild, all volumes that are not imported yet are unavailable until the operator acts.
