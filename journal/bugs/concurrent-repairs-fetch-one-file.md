# Concurrent repairs stored a long file several times

**Found by** a model, in a restore that stored a long file three times in one replica.

**Cause.** A missed upload, the comparison with the metadata and a read can each start the repair of one key. Each checked for a local copy only at its start,
and content above 8 MiB is written before its key is claimed. Every copy but the first became garbage.

**Fix.** Fetches of one long file run one at a time, and check again for a local copy. If there is one, the repair starts again and compares it.

**What remains.** An upload that overlaps a fetch or another upload of its file still leaves one extra copy until a compaction. A repair must not wait for an upload, which can stall.

**Tests.** `TestConcurrentRepairsFetchALongFileOnce`: with three repairs of 16 MiB, the replica had 60 MiB before the fix.
`TestUploadThatEndsAfterAnotherCopyOfItsFileLeavesNoGarbage` expects the remaining failure.

**Cost.** One more index lookup for each long file. Not measured.
