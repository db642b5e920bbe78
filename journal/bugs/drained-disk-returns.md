# A drained disk lost its drain when it failed once

**Found by** a model tester of request histories.

**Symptom.** A drained disk was unmounted and mounted. Ten seconds later it had new replicas.

**Cause.** The metadata forgets a missing disk without replicas, and forgot its drain with it.

**Fix.** From cluster version 3 on, a drained disk stays listed until its drain is canceled, and the drain follows it to another server.
Elsewhere: a drained server lost its drain when it started once without its disks. The first fix kept the drain but not the disks that identify the server, as a model tester showed; a drained server without replicas now keeps both.

**Tests.** `TestDrainOfADiskOutlastsItsAbsence`.

**Cost.** `admin disks` lists a drained disk that was taken out as missing, until `admin drain --disk ID --cancel`. The status ignores it.
