# The garbage of a lost pass deleted live ids

**Found by** a model tester of the import.

**Symptom.** A pass found 10 files of a switched volume deleted at SeaweedFS 4.18, where they were then uploaded again. Its disks were declared lost, and another pass saved the files.
Once the disks returned, all 10 got 404 for good.

**Cause.** The second pass started from an outdated map, and kept the first contents as guards. The lost pass had deleted those as garbage, and its tombstones returned with its disks.

**Fix.** An importer releases every guard from before a rebuild, as it does that of a removed entry: it publishes the map, reads the tombstones, and publishes again without the guards that have none.
In the same run, all 10 now got 200, also after another rebuild.

**Rejected.** Saving without a guard would undo a delete between the save and the publication. Omitting the repeat of the tombstones would not last: the next rebuild unites them.

**What remains.** Disks that return after the first checkpoint of that pass, and before it has released such a file, still cause the loss: a tombstone does not say who sent it.
If they return before the next pass, they delete the outdated map, so the volume gets 503 until a rebuild has the part with the later one. A replica with that tombstone cannot serve the old map.

**Tests.** `TestGarbageOfALostPassDeletesNoFileOfTheNext` and `TestGuardFromBeforeARebuildKeepsAConcurrentDelete` in `test/imports`. `TestReturnOfALostPassKeepsItsVolumeReadable` and `TestReturnOfALostPassDuringTheNextDeletesNoFile` are expected failures.

**Cost.** One more map for each commit that has such guards. Unmeasured.
