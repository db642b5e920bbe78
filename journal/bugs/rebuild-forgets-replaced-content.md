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

**Second case.** A record that an earlier release replaced is valid until a compaction, and a rebuild under cluster version 2 loses its pin. But 0.2.0 wrote a `displaced-` file first, whose name has
the digest of the replaced content. A held bit now proves nothing about a copy with such a digest, so it is compared with the other holders. With 0.2.0's data, rebuilt by 0.2.0 and then truncated,
100 of 100 reads returned the failed upload before, and none after. It costs one listing of the directory at a start, and one read for each such key.

**Remaining.** The record is unprotected if that file is absent too: 0.1.0 wrote none, and an operator may remove it.

**Failed attempt for that.** A replica of a rebuilt volume counted as an outdated copy whenever its index was rebuilt from the log. In the simulation, the wrong answer became a 503 although two replicas had the saved
content, since they distrusted their copies too after the power loss. And a sole surviving replica with a damaged index still answered 503 after two minutes, for an intact file that it serves without the change. It was reverted.

**Tests.** `TestUploadThatAnEarlierReleaseReplacedIsNotServedAfterARecovery`, `TestReplacedContentDoesNotReturnWithoutItsReplacement`, `TestReplacedContentIsNotServedAfterARecovery`, `TestVerifiedReplicaDoesNotHoldContradictedContent`, `TestPinsOfLiveFilesAreStoredFromClusterVersion3On`.

**Cost.** A repair that replaces other content adds a catalog sync, a checkpoint and a sync of the log; not measured. The catalog has two more fields.
