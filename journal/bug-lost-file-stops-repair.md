# One unrecoverable file ended the repair of its volume

**Found by** a model tester of request histories.

**Symptom.** One of 41 files was corrupt on all replicas. Six servers then died, one at a time, and the 40 intact files were unreadable.

**Cause.** A move ends only when its target has every live file, and a dead target was rolled back only if another replica had. Until then neither the source nor the target could be replaced.

**Fix.** A failed target is also rolled back if an available replica lacks only files that the target lacks. A replica reports the number of its corrupt files but not their keys, so for the first three replicas the evidence is that two of them lack exactly as many as the target.

Such moves still do not end. To remove a source was rejected, because it may return with the file's last copy. They are reported as stalled.

**Tests.** `TestVolumeWithALostFileKeepsThreeCopiesOfTheOthers`.

**Cost.** The volume has up to six replicas, and a drain of a holder is stuck, until the file is deleted. The status counts no complete copy of it, however many the other files have.
