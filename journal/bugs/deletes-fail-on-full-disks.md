# Deletes and starts failed on full disks

**Found by** model testers of the fixes to the storage engine and the import.

| Symptom | Cause | Fix |
|---|---|---|
| 340 of 1,500 deletes got 503; all after an upgrade on full disks | A 202 had come to need a catalog sync on two replicas, and the catalog's reserve ran out | The tombstone then overwrites the file's index entry, or its record if it has no entry yet |
| The disk then became an outdated copy | The catalog could not store a generation, and looked like an older backup | `lineage.json` records that |
| Forwarded deletes got 503 | Their record needs a part, which needed free space | An empty part is placed on any reachable disk if none has room |
| A disk that was filled after a power loss did not open | The journal's writes found no space | The journal is retained until they do |
| A full disk could not record that another was hung | `directories.json` was replaced by a new file | It is overwritten in place |

**Also examined.** Ids that a full disk never stored, and unindexed files of under 4 bytes, needed [a later fix](delete-without-a-record-on-full-disks.md).

**Tests.** `TestDeleteIsDurableOnAFullDisk`, `TestFullCatalogIsNotTakenForAnOlderBackup`, `TestEmptyPartIsPlacedOnFullDisks`, `TestFullDiskOpensWithAJournal` and `TestFullDiskRecordsThatAnotherIsHung`.

**Cost.** On a full disk, each delete syncs an index. At first it also [ended the downloads](delete-ends-later-requests.md) of its file.
