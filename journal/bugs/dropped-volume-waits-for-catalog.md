# A dropped volume was not erased while its disk's catalog had no space

**Found by** a model tester of [the fix that keeps tombstones on full disks](full-disks-erase-tombstones.md).

**Symptom.** Root filled ext4 disks, including their reserved blocks. A dropped volume of 40-byte files kept 284 of 436 KiB, and an error was logged every 5 s.

**Cause.** `preserveTombstones` expects the freed space to let the catalog record the drop, but that space refills the file system's reserve.

**Fix.** The remaining pages have the disk's only durable tombstones. Without them, a rebuild could serve deleted files from a replica that missed the deletes.
From cluster version 3 on, the server records the drop in the name of an empty file, which needs no data block, and then erases the replica. A start reads it into the catalog, and the next sync removes it.

**Rejected.** More space in advance: the catalog has 64 KiB, and the deletes before a drop can use up any fixed amount.

**What remains.** Before the finalize the pages stay, since 0.2.0 would not read the marker after a rollback. They also stay while the file system cannot create an empty file.

**Tests.** `TestDroppedVolumeIsErasedWithAFullCatalog`, `TestDropMarkerLastsUntilASyncHasTheDrop`, `TestDropWithFullCatalogsUndoesNoDelete`.
On two full ext4 disks, the replicas were now erased, and a rebuild with an outdated third replica answered 404 for every deleted file.

**Cost.** A new kind of file, and one listing of the directory at a start. The name has the secret of the dropped volume.
