# A second import undid the deletes of the first for good

**Found by** a model tester of the import.

**Symptom.** Two servers with a volume's switch were declared lost, and the volume was imported again from SeaweedFS 4.18. 200 of 200 deleted files got 200, also after those servers had returned, and after another rebuild.

**Cause.** A delete after the switch is a tombstone in a part. Only the first map says which id it stands for, and the second map names other files.

**Fix.** A catalog copies the tombstones of a switched part when it finds that the rebuilt log lacks the part, or has another map. Its server translates them with the first map, and deletes those ids again.
It reads that map from its own disk if the metadata lacks it. In the same run, all 200 now got 404 after the return, and the 100 other files 200, at cluster versions 2 and 3.

**Second case,** from another model tester. If all three servers of a part returned, its 10 recorded deletes stayed undone until another rebuild: the catalog copied only the tombstones of a part that the log lacked.
It now copies the recorded deletes too, also those of an unswitched part or an archive. They have their own keys and cookies, so they need no map.
`TestReturningPartRepeatsItsRecordedDeletes` in `test/imports` shows it, and that a record with a wrong cookie deletes nothing. An earlier test relied on the bug to check that a rebuild applies
such records, which `TestRebuildAppliesTheRecordedDeletesOfALostPartToTheSecondImport` now does.

**Rejected.** Comparing both maps with the part's current tombstones. The second importer deletes the first one's files as unpublished ones, so that would delete live ids.
For the same reason, a dropped part does not count as deletes, and a deleted map is not used: its successor's importer also deletes the files that it replaced.

**What remains.** [No fix exists while the disks are lost](rebuild-compares-revisions-of-two-logs.md). Neither a drop nor a deleted map is evidence, as above, so those deletes stay undone.
A server that lacks the first map waits for a rebuild that has it, since nothing else tells it where the map is.

**Tests.** `TestRebuildKeepsTheImportThatFollowedADeclaredLoss` and `TestSecondImportGetsOnlyTheDeletesOfClients` in `test/imports`, `TestMissedImportHasOnlyTheTombstonesOfItsOwnLog` in `internal/catalog`, and
`TestTombstonesCountOnlyWithAMapThatIsNotDeleted` in `internal/imported`. The first two have an expected failure for the time of the loss, and `TestTombstonesAreRepeatedWithoutTheirMap` is one.

**Cost.** A copy of the bitmap in the catalog until it is repeated, and the whole map in memory meanwhile. While the log lacks the part, each start of its server repeats the deletes. Unmeasured.
