# The status page showed wrong figures

**Found by** a model tester, in a browser.

**Symptom.** The page said "0 copies to repair" with a server dead, and 0 uploads/s before it had a rate. Its Free counted drained servers, and a shared file system once for each server. A server that returned empty was "unreachable".

**Cause.** The copies were those that available replicas lack. A missing rate was summed as 0. Free was the sum over all reachable disks.

**Fix.** The count includes the copies of unavailable replicas, a missing rate is a dash, and the old id is "replaced by server N". Free omits draining disks, as the metrics now do, and heartbeats name each disk's file system, so that it counts once.

**Tests.** `TestStatusCountsTheCopiesOfADeadServer`, `TestFreeSpaceOmitsDrainedServersAndCountsAFileSystemOnce`. The dash has no test.

**Cost.** Two more numbers for each disk in a heartbeat, which older releases ignore.
