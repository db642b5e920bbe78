# The holder on a moved disk was never read

**Found by** a model tester of request histories, on real processes.

**Symptom.** A server missed some uploads. The disk of one holder was then moved to it, and the other holder was lost, or moved there too.
All 10 files got 503 and the moves stalled, although a disk with the files was online. For such a stall, the manual advises deleting the files.

**Cause.** A server opens only its first replica of a volume, here the stale one, and only that one answered `ReadCopy`.

**Fix.** If the open replica fails a `ReadCopy`, the server's shadowed replicas get it. They are ordinary `Replica` values, so held bits, lineage, pins and commit marks apply unchanged.
They are opened on demand, and closed at every change of the volume or of the grants. They take no upload, start no repair and are in no heartbeat. No format or message changes.

**Not chosen.** Opening the most complete replica fails if each has a file that the other lacks, and changes `IsShadowed` for the metadata nodes too.

**Tests.** `TestShadowedHolderServesReadsAndRepairs` and `TestShadowedHolderDoesNotServeARestoredFailedUpload`, for volumes of each cluster version. Both fail without the fix.
On real processes, all 10 files get 200, with one moved disk and with two.

**Cost.** The status still counts a shadowed replica as unavailable, so it reports failing reads until the open one has caught up.
