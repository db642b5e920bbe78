# A dead server beside a nearly full disk created volumes without end

**Found by** a model tester of replication.

**Symptom.** An idle cluster of three racks created 750 volumes in 75 s, with 620 moves and no writable volume.

**Cause.** With no other choice, a new volume got its third replica on the dead server. That empty replica fitted on the nearly full disk, where a new volume did not. Its move drained the volume, so another was created.

**Fix.** A writable volume leaves a dead server or a slow disk only for a disk on which a new volume would fit, so each such move enables a healthy volume.
Elsewhere: a slow disk past the grace period counted as expected to return for new volumes, and as lost for moves. It now counts as dead for both. The rule that spreads a volume over two racks has the same guard.

**Tests.** `TestDeadServerBesideANearlyFullDiskCreatesBoundedVolumes`.

**Cost.** In that state the writable volumes keep two working replicas until they are drained.
