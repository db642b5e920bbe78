# The status reported missing files after an immediate seal

**Found by** a model developer of the status page, who left it.

**Symptom.** The third copies that were in flight at `admin seal --immediate` counted as missing for a heartbeat, so the volume was degraded.

**Cause.** A sealed replica reported every file that it did not hold.

**Fix.** The first comparison after the seal reports only lost files and those that the previous comparison lacked too, unless the replica may have been offline. It still fetches all of them.
The metadata nodes see the others in the held bitmaps, and know their age.

**Test.** `TestUploadsInFlightAtTheSealAreNotReportedAsMissing`.

**Cost.** A file that a replica missed just before the seal shows up to 3 s later, as in an open volume.
