# Two changes between the passes of an import were missed

**Found by** following a model tester's lead about replaced replicas, and a documented limit.

| Symptom | Cause | Fix |
|---|---|---|
| After an overwrite and `weed fix` of SeaweedFS 4.18, the volume switched with the earlier content | The rebuilt index omits overwritten needles, so the counts were those of the first pass | A changed index is verified again. With equal counts the later append time wins, and with lower ones a time that is 10 minutes later |
| A file was uploaded to a volume that had been imported read-only. Its delete got 404, and the next pass brought it | Deletes in such a volume were not recorded, to spare the 4,096 records | From cluster version 3 on, they are recorded until `finish-import` |

**Refuted.** `ec.encode` and `ec.decode` between passes: 4.18 vacuums a decoded volume, and the import found an overwrite and two deletes.

**Tests.** `TestRebuiltIndexHidesNoChange`, and the deletes of `TestSwitchedVolumes`.

**Cost.** 12 bytes of metadata for each id without a file that is deleted before `finish-import`.
