# After an index restore on full disks, deletes freed nothing

**Found by** a model tester of the name index, before a release had it.

**Symptom.** A client deleted 40 large objects. The index deleted none of their files in 90 s, and PUTs kept their 507.

**Cause.** Garbage waited for a restore point. A new history, or any other gap, needs a checkpoint, which waited for the garbage's space.

**Failed attempt.** [A reserve for the archive](full-disks-stop-index-archive.md) covers only segments, and only until it is used up.

**Fix.** While a segment, or a checkpoint that closes a gap, finds no space, the archiving node says so in its status, and no node's garbage waits for the archive. Any other failure of the archive still keeps the garbage.

**Rejected.** Small pages in the reserve: a checkpoint can be larger than the whole reserve.

**Test.** `TestGarbageIsDeletedWhileTheArchiveFindsNoSpace`.

**Cost.** A restore before the next restore point brings back the names of those objects without their files. Time was not measured.
