# An id of an unknown volume got 503 with "no majority"

**Found by** a model tester of the operator's tools.

**Symptom.** After a rebuild, a volume server answered ids of volumes that were dropped before the finalize from 0.1.0 after almost a second, and blamed the metadata nodes.

**Cause.** No catalog has such a drop, so the volume is unknown, and 503 is right until `admin recover --declare-loss`. But the volume server took that answer for an outage, and repeated its lookup every 20 ms until the timeout.

**Fix.** It returns that answer at once. A new error code was rejected, since volume servers of earlier releases would not know it.

**Test.** `TestUnknownVolumeIsRefusedAtOnceWithItsCause`.

**Cost.** None.
