# A restore brought deleted imported files back

**Found by** a model tester of the backup.

**Symptom.** During a move from SeaweedFS, 20 of 20 excluded ids got 200. `--deleted-since` saved 20 files again that were deleted two backups before its time.

**Cause.** Before a cutover, a delete is a record and no tombstone. The restore wrote only tombstones, and read none of the records.

**Fix.** The restore records a delete for each excluded id that no switched map covers, before the cluster forwards any read. An excluded key with another cookie than the map's is refused. `--deleted-since` skips the files whose record the backup has.

**Test.** `TestExcludedIDsStayDeletedThroughALaterImport` and `TestDeletedSinceSkipsRecordedDeletes`.

**Cost.** One command of the log for each such id.
