# The load of a snapshot corrupted the collection of an import

- **Found by:** a model tester of the import.
- **Symptom:** After a restart of the metadata nodes or a rebuild, the collection name of an import was other bytes of the same length. Private files were refused, a pass could not add an import volume, and a backup that had exited with 0 could not be restored.
- **Cause:** The restorer decoded volume records without a copy, and cloned strings one by one. It missed `Import.Class.Collection`, which then aliased the reused read buffer. The next change of the import copied the name to its volumes, and so to the catalogs, snapshots and backups.
- **Fix:** The restorer copies every record. The other decodes without a copy own their buffers, or end before the buffer is recycled.
- **Test:** `TestRestoredVolumeSharesNoMemoryWithItsRecord` in `internal/meta/metadata` fills every string and bytes field of the record by reflection.
- **Cost:** One temporary copy of each record when a snapshot is loaded. Not measured.

## What release 0.4.0 has stored

The name keeps its length, and the class its privacy. The bytes may also be the name of another collection.

- **Repair:** `collection.Set.ResolveImportClass` takes the name of an import volume that is still intact, or else the only collection with that privacy and length. The finalize to cluster version 5 applies it, at one slot on all nodes. From then on a pass also supplies the name, and no check of the name decides whether an import volume is created. A restore applies it too, and otherwise creates the collection `restored-import-ID` with the same privacy.
- **Tests:** `TestFinalizeRepairsTheCollectionOfAnImport` and `TestPassRepairsAnAmbiguousCollectionOfAnImport` in `internal/meta/metadata`, `TestRestoreRepairsTheCollectionOfAnImport` in `test/backup`.
- **After a rebuild:** A model tester of the repair found that a rebuild creates a collection with the corrupt name, which made the restore refuse every backup. The restore now omits such a collection, and lists its private imports in the derived collection or a substitute (`TestRestoreOmitsACollectionWithACorruptName`).
  In the rebuilt cluster itself, the finalize and a pass took that collection for the true one. Now no collection with an invalid name is a candidate, and a rebuild repairs the name too, since it raises the cluster version without a finalize
  (`TestCollectionOfARebuildPreventsNoRepair`, `TestRebuildRepairsTheCollectionOfAnImport`). A collection that an earlier rebuild has created stays, without files.
- **In a backup:** A model tester found that `restore --skip-damaged` served such private files without a token if it skipped their import volumes, and that `--deleted-since` missed them. An import without a readable record is now private
  if a private collection has a name of that length. `--deleted-since` derives the name or takes that of the cluster; if neither works, it fails until `restored-import-ID` exists (`TestSkippedImportWithACorruptNameStaysPrivate`, `TestDeletedSinceSavesTheFilesOfAnImportWithACorruptName`).
- **Rejected:** A pass that replaces a valid name. The importer recognizes the volumes of another cluster only after it has taken the lease, so a mistaken run would move private files to other tokens.
- **Rejected:** A repair when a snapshot is loaded. Below version 5, that node would create an import volume that the others refuse.
- **Open:** With two collections of that privacy and length, or bytes that form a valid name, and no further pass, nothing tells which was the true one. Neither does anything if every copy has the name of another collection.
- **Open:** A node of release 0.4.0 with a corrupt name refuses a new import volume, and one with the true name creates it. Both executions have the same snapshot and log, so a replay cannot tell which it repeats, and later volume ids can differ. `TestReplayKeepsTheRefusalOfAnImportVolume` shows the two results.
- **Prevention and detection:** Below cluster version 5, this release's importer and metadata nodes refuse a further import volume of a collection. Each such node also compares its next volume id with those of the others at its start and then at least every 16 s, and halts if a majority has another
  (`TestCollectionOfRelease040GetsNoImportVolumeBeforeTheFinalize` and `TestNodeThatDivergedAtRelease040Halts` in `test/imports`, with the binary of 0.4.0). Nothing detects a node that still runs 0.4.0, or a majority that replays the request at once.
- **Open:** A valid name is not rare. After a rebuild by 0.4.0 with a private collection, it consisted of hex digits in both of two runs. A further rebuild creates a collection for it, which nothing tells from one whose settings were lost.
