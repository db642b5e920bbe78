# After a rebuild, a damaged replica served a failed upload

**Found by** a model tester who checked a record of requests.

**Symptom.** Content A reached one replica and got 503. B got 201 under that id, and a repair replaced A. After the seal and a rebuild of the metadata, that replica lost B's record
to a truncation or a flipped header bit. It then served A with 200, both contents got 201, and the status was healthy. Release 0.2.0 does the same.

**Cause.** A replacement left A's record valid. The verification dropped the commit marks, and the pinned digest was only in the lost metadata. The rebuild took every copy of a verified replica
for saved, even against the others' marks, so a repair could have spread it.

**Fix.**
- A replacement by other content checkpoints, and then invalidates the earlier record as a discard does.
- Every replica keeps the pins in its catalog, and the repairing one syncs its pin first. This covers the records that no invalidation reaches: those of earlier releases, of restored data files,
  of unfinished compactions, of retained journals and behind read faults. The rebuild compares every copy of a pinned key, and ignores pins that contradict each other.
- The only copy of a content on a verified replica loses to a proof of another content. Against two votes without a proof, the file is undecided.

**Rejected.** Invalidating before the append: two concurrent repairs could invalidate the saved content. Keeping all marks of such a replica: volumes of earlier releases have none.

**Remaining.** A record that an earlier release replaced is valid until a compaction. It is unprotected if the metadata was rebuilt under cluster version 2, which stores no pins.

**Tests.** `TestReplacedContentDoesNotReturnWithoutItsReplacement`, `TestReplacedContentIsNotServedAfterARecovery`, `TestVerifiedReplicaDoesNotHoldContradictedContent`, `TestPinsOfLiveFilesAreStoredFromClusterVersion3On`.

**Cost.** A repair that replaces other content adds a catalog sync, a checkpoint and a sync of the log; not measured. The catalog has two more fields.
