# The status was healthy while two copies shared a rack

**Found by** a light run of `TestOverlappingFaults` with the seed 20270108.

**Symptom.** Two servers swapped disks between racks, and `status --check` passed 9 s later. A rack then lost power, and the deletes of several volumes got 503 until it returned. Each error named both of its servers.

**Cause.** The status counted copies by server. The moves that separate such replicas wait for the job limits, and their targets [did not count for a delete](deletes-wait-for-a-cut-off-rack.md).
Which of the two applied to those volumes was not determined.

**Fix.** The status warns until each volume has verified copies in three failure domains. A target counts once it has the files.

**Tests.** `TestStatusCountsTwoCopiesInOneRackUntilATargetHasTheFiles` and `TestTwoCopiesInOneRackAreAWarning`.

**Cost.** `status --check` also fails after a third rack is added or returns, until the replicas have moved there.
