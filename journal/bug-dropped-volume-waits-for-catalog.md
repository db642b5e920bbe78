# A dropped volume is not erased while its disk's catalog has no space (open)

**Found by** a model tester of [the fix that keeps tombstones on full disks](bug-full-disks-erase-tombstones.md).

**Symptom.** Root filled ext4 disks, including their reserved blocks. A dropped volume of 40-byte files kept 284 of 436 KiB, and an error was logged every 5 s.

**Cause.** `preserveTombstones` expects the freed space to let the catalog record the drop, but that space refills the file system's reserve.

**Not fixed.** The remaining pages have the disk's only durable tombstones. Without them, a rebuild could serve deleted files from a replica that missed the deletes.
A fix needs evidence that the drop is durable elsewhere, or catalog space that is allocated in advance.

**Test.** `TestDroppedVolumeIsErasedWithAFullCatalog`, which is expected to fail.
