# Full disks or a low max-file-size stopped the index's archive

**Found by** a model tester of the name index.

**Symptom.** On full volume disks, a restore revived a revoked key, and 20 of 20 deleted objects without their files. With a `max-file-size` of 10 MiB, an index of 8,000 objects got no restore point.

**Cause.** The archive's files were ordinary uploads of up to 16 MiB.

**Fix.** They are exempt from `max-file-size`. When no disk has space for a volume, the archive gets a small one beyond the reservations, which stays writable.
Its appends may use half of a disk's headroom, and the archiver writes small segments once one has found no space. Full pages of a checkpoint cannot use that reserve, so [the archive advances without them](full-disks-keep-index-garbage.md).

**Tests.** `TestArchiveStartsAndGarbageIsDeletedOnFullDisks`, `TestMaxFileSizeDoesNotLimitTheArchive`, `TestSegmentsShrinkOnFullDisks`, `TestReserveTakesAppendsOnAFullDisk`.

**Cost.** Not measured. On a full disk, compaction and deletes may be left with half of the headroom.
