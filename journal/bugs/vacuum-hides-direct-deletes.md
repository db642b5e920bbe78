# An import missed a delete at SeaweedFS after a vacuum

**Found by** a model tester of the operator's tools.

**Symptom.** A file was imported, deleted directly at SeaweedFS, and vacuumed. If a clock had stepped back, or the replica with the highest revision was replaced, it got 200 after the switch.
A second model tester saw the same whenever the replicas had unequal revisions in the first pass.

**Cause.** A pass inferred a delete only from a higher revision than the file's, and a modification time after its append time.

**Fix.** The history of a volume lists the imported keys that each vacuumed replica lacks. A key is deleted once all replicas lack it, and one of them has had a vacuum since its own last pass or since the import.
That needs no clock. The earlier rule, for which two replicas suffice, stays.

If every replica is replaced and none exceeds the revision that its host had, a vacuum cannot be told from a restore, so the file is [refused](import-keeps-file-of-replaced-replica.md).

**Test.** `TestDeleteIsFoundAfterAVacuumOfEveryReplica`.

**Cost.** About 20 bytes in the map's history for each such key and replica, until the last replica is read. Release 0.2.0 ignores them.
