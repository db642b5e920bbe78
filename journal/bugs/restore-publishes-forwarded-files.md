# A restore published the forwarded files of a private collection

**Found by** a model tester of the operator's tools.

**Symptom.** The restored cluster lacked the import volume of a private collection, because its record was skipped or the source had lost it. It forwarded all 20 reads without a token to SeaweedFS.

**Cause.** The restore copied the settings of a collection field by field, without `imported_volumes`.

**Fix.** Each run of a restore adds those ids before it restores a volume, and the cluster forwards only after the last. The ids also come from the summaries, so that a backup at cluster version 4 has them. A new cluster below version 5 cannot store them, and the restore fails there.

**Test.** `TestRestoreKeepsAnImportPrivateWithoutItsImportVolume`.

**Cost.** A field in `ConfigureCollectionRequest`, which the log applies from cluster version 5 on.
