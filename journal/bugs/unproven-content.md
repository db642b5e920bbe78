# No disk recorded which content was committed

**Found by** a model tester of the documented limits.

**Symptom.** An id got a failed upload and then a saved one. After restores of volume disks, or a rebuild with the holder absent, all three replicas
served the failed content. In other runs a saved file got 503 for good: after an ordinary race and a rebuild, and when its only copy was on a restored disk.

**Cause.** A commit is one bit, so a rebuild and an outdated copy could only count equal copies. Restores can make any count wrong.

**Fix.** A replica that learns that its copy is committed writes a [commit mark](../../docs/identity.md#commit-marks) to its catalog: the key and 4 bytes of the keyed digest.
- A mark proves a copy on an outdated disk and in a rebuild, and disproves any other. Equal copies of outdated holders prove nothing any more.
- A rebuild with an absent replica leaves unmarked files undecided, until that replica returns, is drained or is replaced.
- The catalog records the disk's generation, so a later `lineage.json` no longer vouches for an earlier backup.

**Rejected.** A bit in the replica's log changes the index and the compaction, and says nothing about the content. A digest in the metadata takes 32 GB on each node. Pinning
the digest of each id that was assigned before a restart grows the metadata with every rolling restart, and is lost with it.

**What remains.** Volumes from before cluster version 3 have no marks, and keep the earlier rules. If the absent holder is given up, equal copies decide: no
remaining disk then differs from one that had saved them. A directory whose catalog and lineage are from after a replica's verification, and whose data files are from before it, is trusted.
Keeping all marks would close that, for 4 bytes of memory for each stored file, against under 1 now.

**Tests.** `test/fencing/marks_test.go`, and `internal/catalog/marks_test.go`.

**Cost.** 8 bytes on disk and 4 in memory for each file until its replica is verified, besides frames and pages. A disk that takes uploads syncs its catalog up to 3 times a second more. No upload waits for a mark.
After a restart, each header of an unverified replica is read once, in idle time. The effect on throughput is not measured. A file of the last 0.4 s before a copy of the disks gets 503 if all its holders are restored to that copy.
