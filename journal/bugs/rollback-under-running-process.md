# A disk that was rolled back under a running process served a failed upload

**Found by** a model, from the documented limits.

**Symptom.** In simulation, a backup with a failed upload was copied over the directory of a running server, which then served that content with 200.

**Cause.** The process remembered that the key was verified, but not with which content. It read its lineage only at the start.

**Fix.** Each read compares the copy's digest with the [commit mark](../../docs/identity.md#commit-marks) in memory. The server also reads
`lineage.json` every 5 s. If that has another generation, the disk fails, and is opened again as an outdated copy.

That check is late, and the page cache hides the rollback of a block device from it. So a verified replica keeps its marks unless no other copy of its disk can have taken uploads. In that case, it
has pinned the saved digest of any failed upload that it replaced.

**What remains.** [Volumes from before cluster version 3](earlier-volumes-lack-marks.md), until their files are marked.

**Tests.** `TestRollbackUnderARunningProcessDoesNotServeAFailedUpload` and `TestRollbackOfAVerifiedReplicaUnderARunningProcessIsDetected` in `test/fencing`.

**Cost.** A map lookup for each read, not measured, and one cached read for each disk every 5 s.

A process that is copied with its memory has [its own entry](duplicated-process.md).
