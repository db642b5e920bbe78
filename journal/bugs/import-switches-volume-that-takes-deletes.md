# The importer switched a volume that still took deletes

- **Found by:** a model tester of upgrades and imports.
- **Symptom:** After `volume.mark -readonlyCanDelete` the volume was switched and removable. SeaweedFS acknowledged 10 deletes, and Smalti served all 10 files.
- **Cause:** That mark sets `readOnly` in the `.vif` file too.
- **Fix:** A replica with `readOnlyCanDelete` counts as writable.
- **Test:** `testReadOnlyVolumeThatTakesDeletes` in `test/migration`.
- **Cost:** None.
