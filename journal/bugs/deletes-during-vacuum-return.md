# Files that were deleted during a vacuum of SeaweedFS returned after the switch

**Found by** a model tester of the import. No release has the bug.

**Symptom.** After a first pass, files were deleted while SeaweedFS vacuumed their volume. The next pass warned that it ignored the deletes, and the files got 200 after the switch.

**Cause.** The vacuum rewrites such tombstones with the constant cookie 0x12345678. The importer took them for deletes of another id.

**Fix.** That cookie counts as unknown, like 0. Both checks of a tombstone's cookie against another replica's read it from the stamp, so both are covered.

**Test.** `TestDeleteDuringAVacuumDeletesTheImportedFile` in `internal/importer`.

**Cost.** The delete of a damaged id during a vacuum deletes the intact copies of its key too, as in 0.2.0.
