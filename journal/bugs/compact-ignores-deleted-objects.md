# `Done.` and `erased up to` passed S3 deletes whose content was on the disks

**Found by** a model tester of the operator's tools.

**Symptom.** After 10 DeleteObject requests, `admin compact` printed `Done.`, and `erased up to` passed them, with all 30 copies on the disks.

**Cause.** Both knew only the deletes of files. The index deletes an object's files minutes or hours after its name.

**Fix.** The index describes its backlog: the garbage queue, retained parts, and the parts of ended uploads. `admin compact` reads it before it searches the servers, and fails with the time to repeat it unless it is empty.
The minimum of the disks' time and the index's present watermark would be wrong, since the disks may not have passed the delete of the file. So each index node keeps a thinned history of pairs of both times, and the status looks the disks' time up in it.

**Test.** `TestErasureWaitsForTheGarbageOfTheIndex`, `TestBacklogLastsUntilTheFilesOfAnEndedObjectOrUploadAreDeleted`, `TestBarrierWaitsOnlyForEarlierGarbage`, `TestWatermarksStayFewAndProportionalToTheirAge`.

**Cost.** Each index node scans its upload timers with at most a twentieth of a core, and writes a small file each minute. Under steady S3 deletes, `admin compact` exits with 1 unless it has `--min-garbage`. Not measured.
