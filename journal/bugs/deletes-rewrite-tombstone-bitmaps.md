# Deletes rewrote every tombstone bitmap of a disk

**Found by** a model tester who checked a record of requests.

**Symptom.** With 40 million keys on a disk, 2,000 deletes wrote 72 MB to a catalog of 5 MB, and waited for those rewrites.

**Cause.** The rewrite threshold counted an entry with a bitmap of up to 2 MiB like the frame of one tombstone. Marks and recorded deletes already had weights.

**Fix.** The remaining parts of an entry that grow have weights too: the bitmap, the uncommitted keys and the pins. From cluster version 3 on, they also count toward the size at which the rewrite runs in the background.

That alone left 43 to 46 MB. The tombstones grow the replica, each new reservation is an epoch of the volume, and each epoch appended the whole bitmap.
A large entry is no longer appended for an epoch that changes nothing which a rebuild reads. That needs no new format, unlike entries without their bitmaps.

**Tests.** `TestLargeBitmapIsRewrittenRarelyAndInTheBackground`, `TestLargeBitmapIsNotAppendedForACompactionGrant`.

**Cost.** A catalog with large bitmaps grows further before its rewrite.
