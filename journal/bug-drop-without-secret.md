# A rebuild can serve the files of a volume that release 0.2.0 dropped

**Found by** a model tester of [the repeated drops](bug-rebuild-revives-deletes.md). The bug is open.

**Symptom.** Two replicas miss the deletes of all files of a volume, and 0.2.0 drops it. The metadata is rebuilt from those two, which serve the files. They still do after the third has returned,
if 0.2.0 had rewritten its catalog. Another rebuild, with that disk, gives the volume 503.

**Cause.** 0.2.0 acknowledged a delete that one replica had, and its rewrite leaves only the id of a dropped volume.

**Why no rule can decide it.** While the third disk is absent, no source has a trace of the deletes. Afterwards two cases leave the same bytes on all three disks: this one, and one in which
the third disk missed the volume's creation, and then had an empty volume with that id in a restored history, which dropped it. The files are deleted in the first, and saved in the second.

**Considered, and not built.**

- A later volume whose secret both disks have proves a common history. Two of 7,200 disks rarely share a second volume.
- 503 from the disk's return on needs a state and a command to end it, so cluster version 3. But a finalize needs every server, and a running one learns of the drop.
  At version 3 it would thus help only if both other disks were unmounted throughout, or are restored copies.

**Test.** `TestReturningReplicaEndsTheReadsOfAVolumeThatItSawDropped` in `test/fencing`, an expected failure.
