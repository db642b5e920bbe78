# The garbage of a lost pass deleted live ids

**Found by** a model tester of the import. The bug is open.

**Symptom.** A pass found 10 files of a switched volume deleted at SeaweedFS 4.18, where they were then uploaded again. Its disks were declared lost, and another pass saved the files.
Once the disks returned, all 10 got 404 for good.

**Cause.** The second pass started from an outdated map, and kept the first contents as guards. The lost pass had deleted those as garbage, and its tombstones returned with its disks.

**Failed attempt.** An importer released every guard from before a rebuild, as it does that of a removed entry: it publishes the map, reads the tombstones, and publishes again without the guards that have none.
In the same run, all 10 now got 200, also after another rebuild. But every overwrite after a rebuild then made such garbage. A second model tester lost 40 of 40 ids that nobody had deleted, against none without the change, so we undid it.

**Rejected.** Saving without a guard would undo a delete between the save and the publication. Omitting the repeat of the tombstones would not last: the next rebuild unites them.

**What remains.** A tombstone does not say whether a client or an importer sent it. A fix needs a format that does, which we did not build.
If the disks return before the next pass, they delete the outdated map, so the volume gets 503 until a rebuild has the part with the later one. A replica with that tombstone cannot serve the old map.

**Tests.** `TestGarbageOfALostPassDeletesNoFileOfTheNext`, `TestReturnOfALostPassKeepsItsVolumeReadable` and `TestReturnOfALostPassDuringTheNextDeletesNoFile` in `test/imports` are expected failures.
