# The target of a move acknowledged a delete, but was no witness of it

Found by a model tester of the confirmation of volumes.

**Symptom.** A move's source and target acknowledged a delete while the two other replicas were down. After a restore of the metadata, those two confirmed the volume and served the file.

**Cause.** A delete took any two of four servers, and a confirmation two of the three that are no target. These pairs need not intersect.

**Fix.** From cluster version 3 on, a target still gets the tombstone, but does not count. Both pairs now come from the same three replicas, and any one server may be down.

**Rejected.** A confirmation by three of four. It fails if the backup precedes the move, and it would refuse reads when a dead source and its target are both absent.

**Elsewhere.** The relayed delete of an imported file has the same rule. A target takes no upload.

**Tests.** `TestTargetOfAMoveAcknowledgesNoDelete`, and `TestVolumeInAMoveIsServedAfterAPowerLossWithoutAnyOneServer` for the availability.

**Cost.** With two of the three replicas down, a delete takes effect but gets 503 until one returns or its move ends. A move that [waits for a lost file](lost-file-stops-repair.md)
ends only after that file's delete. A relayed delete takes one more metadata call, unmeasured.
