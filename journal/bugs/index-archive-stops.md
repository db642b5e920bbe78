# One fault stopped the index's archive

**Found by** model testers of the name index and of upgrades.

**Symptom.** With the first index node cut off from the volume servers or in a crash loop, or with one old archive file unavailable, no restore point advanced. The lag metric was 0.
A restore lacked 20 of 20 objects, accepted a revoked key, and brought back names whose files were deleted.

**Cause.** The first node that reported its clock archived, whether or not it succeeded. One failed read failed the whole listing. The lag counted only failed steps, and garbage did not wait.

**Fix.** Each node reports its last success, and the next one takes over when that is old. The archiver continues from the last point whose files are available, or with a new checkpoint.
Each node samples its state, and its lag is the age of the oldest sample that no restore point covers. Garbage is deleted only once such a sample has passed its due time.

**Tests.** `TestNextNodeArchivesWhileTheFirstCannotUpload`, `TestArchiveAdvancesPastAnUnavailableCheckpoint`, `TestGarbageAndLagFollowTheArchive`.

**Cost.** Each node asks its peers for their status once more in 5 s. Garbage is deleted up to two such intervals later, and not at all while the archive stands still.
