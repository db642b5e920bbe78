# Two corrupt copies started an endless repair

**Found by** a model tester of the storage engine.

**Symptom.** Two copies of a video had one corrupt byte each, 1 MiB apart, and the third server was down. A read broke off, and the servers then wrote 120 to 183 MiB/s of garbage.

**Cause.** After its first corrupt block, a read or a repair never used the local copy again. Each failed fetch started an unthrottled repair at its source, so the two restarted each other.

**Fix.** A source returns the blocks before its corrupt one, and a block that no other replica returns is read locally. After a failed repair, reads start none for that copy for a minute,
which leaves it to the throttled repair. A failed copy frees its chunks.

**Also examined.** A displaced copy also ended at its first corrupt block; it now has all intact ones.

**Test.** `TestCopiesWithDifferentCorruptBlocksRepairEachOther`.

**Cost.** The 256 KiB before a source's corrupt block are fetched in pieces of 8 KiB.
