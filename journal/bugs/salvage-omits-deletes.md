# Deleted files returned after a salvage and a waiver

- **Found by:** a model tester of upgrades and rebuilds.
- **Symptom:** 40 of 40 deleted files were served, because `rm` stopped at the 403 of an S3 object's file, and 60 of 60 of a dropped volume. Deleted imported files, and those of shards without a replica, were exported as `saved`.
- **Cause:** The manifest listed the tombstones of reserved collections as deletes, and a drop has no ids. Recorded deletes were read only from an import volume's own state, and no tombstone of an imported file counted. `rm` also skipped the deletes of a volume after 64 answers that each said "the file is deleted, but".
- **Fix:** `rm --manifest` lists the files of dropped volumes in the cluster, and verifies each id with the drop's secret. Salvage merges all import volumes and archives of a reserved id, and takes a tombstone under the last map of a cutover for the delete of its id. A file whose deletes no disk has is `unconfirmed`, and is not uploaded.
- **Test:** `TestSalvageRunbookRepeatsTheDeletesBeforeAWaiver` in `test/disaster`, `TestDeletesOfImportedFilesApply` and `TestShardsWithoutAReplicaAreReportedAsLackingTheDeletes` in `internal/command/salvage`, and `TestRecordedDeletesDoNotMakeABatchSkipTheirVolume` in `internal/command/cli`.
- **Cost:** `rm` now tries every delete in a volume with one replica, and each batch of 512 takes the client's retry time: 3 s with `--manifest`. Salvage keeps the key bitmaps of all volumes in memory. Not measured.
