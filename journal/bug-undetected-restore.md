# An undetected restore denied saved files and served deleted ones

Found by a model tester of the documented limits.

**Symptom.** Saved files got 404 and deleted ones 200: beside a restored node and two that were cut off, and permanently if all processes stopped just after the copy. A second bootstrap gave 404.

**Cause.** Any one volume server confirmed the history of all volumes, and a 201 or 202 did not wait until its position was stored.

**Fix.** It is partial.

- While a metadata node is absent, half of the servers with replicas must confirm, or two replicas of every volume. Drained servers are not awaited.
  The first rule required more than half, with no exception. A model tester showed that one lost rack then kept a cluster at 503, and no command ended that.
  The status said "Reads working" meanwhile; it now names the cause and the remedy.
- Until every node has run since the bootstrap, an unknown id gets 503. Founding a cluster only with all nodes would have made a first start need all five.
- Replicas repeat the tombstones that the metadata lacks. After an outage of all nodes, they also repeat the uploads of which two have equal content.

**Open.** If every witness is down, and enough other servers confirm, the answers are wrong until a witness returns. The present disks then equal those after a plain outage.
An attempt withheld the confirmation until two replicas of every volume had given it. The restored cluster then served nothing. But neither did one that had lost two of six servers in a plain
outage, for the 2 minutes watched, and no repair could start, so it was reverted. The same rule for each volume alone is untried. It would deny the last copy of the files on both servers.
A lost upload also gets 404 until its repeat, and is not repeated if the grant of its key was lost too.

**Tests.** `TestUndetectedRestoreRepeatsNoVolumeID`, `TestSecondBootstrapOfAMajorityDeniesNoFile`, `TestReplicasRepeatTheUploadsThatAnUndetectedRestoreLost`,
`TestClusterResumesWithHalfOfItsServers`, `TestDrainedServersAreNotAwaitedAsWitnesses`, `TestUnconfirmedHistoryFailsReadsAndIsNamed`.
`TestRestoreOfAllMetadataDeniesNoFileWhileItsWitnessesAreDown` is expected to fail.

**Cost.** With a metadata node and most servers down, a restarted majority answers 503 until they return or are drained. Uploads that an outage interrupted can become live files that no caller knows.
