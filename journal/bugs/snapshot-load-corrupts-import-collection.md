# The load of a snapshot corrupted the collection of an import

- **Found by:** a model tester of the import.
- **Symptom:** After a restart of the metadata nodes or a rebuild, the collection name of an import was other bytes of the same length. Private files were refused, a pass could not add an import volume, and a backup that had exited with 0 could not be restored.
- **Cause:** The restorer decoded volume records without a copy, and cloned strings one by one. It missed `Import.Class.Collection`, which then aliased the reused read buffer. The next change of the import copied the name to its volumes, and so to the catalogs, snapshots and backups.
- **Fix:** The restorer copies every record. The other decodes without a copy own their buffers, or end before the buffer is recycled.
- **Test:** `TestRestoredVolumeSharesNoMemoryWithItsRecord` in `internal/meta/metadata` fills every string and bytes field of the record by reflection.
- **Cost:** One temporary copy of each record when a snapshot is loaded. Not measured.
