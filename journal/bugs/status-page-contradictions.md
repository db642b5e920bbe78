# The status page contradicted the command and itself

- **Found by** a model tester, in a browser.
- **Symptom.** Green tiles and no verdict without an index; "survives 1" beside "no complete copy"; free space of dead servers in a zone's row, and of a shared file system several times; one end for two maintenances; stale tolerances without a mark; a clipped time.
- **Cause.** The page had no overall verdict, and summed the racks' free space by another rule than the total. The tolerance counted the shards of a volume that had no available replica.
- **Fix.** The page shows the verdict of `status --check`. The free space of a rack or a zone is summed like the total. A volume without an available replica is unavailable, and has no tolerance. The other three are changes of the display.
- **Failed attempts.** Dividing the total among the servers left racks on a shared file system with 0 bytes.
- **Tests.** `TestEncodedVolumeWithoutAReplicaSurvivesNoFailure`, `TestUsableBytesOfTheRacksOmitUnreachableServers`, and the last three tests of `make test-browser`.
- **Cost.** None.
