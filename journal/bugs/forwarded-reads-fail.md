# Forwarded reads got 404 or 503 for files that the old cluster had

**Found by** a model tester of the import, against SeaweedFS 4.18.

| Symptom | Cause | Fix |
|---|---|---|
| 10 of 30 photos got 404 after one old replica lost its last uploads | The first 404 was final | All servers are asked, and most must deny the file |
| A third of the lookups got 503 beside a paused old server | The next server was tried after 3 s | It is tried after 0.2 s, and so is the next master |
| HEAD and suffix ranges of a file without a type got 503 | Two responses had to agree in the type, which SeaweedFS detects in the range | They must agree in the size and the ETag |
| Deletes got 503 after `finish-import` | A recorded delete made the import count as begun | A finished import overrides that |

**Tests.** `TestReadNeedsMostReplicasToDenyAFile` and `TestMisleadingAnswersOfTheOldCluster`, whose stand-in now omits the type as SeaweedFS does.

**Cost.** A 404 takes a request to each old replica, and a slow old server causes a second read. Unmeasured.
