# A restored map named files that a later importer had deleted

**Found by** a model tester of the import. No release has this bug.

**Symptom.** A rebuild missed a switch, an importer of 0.2.0 started again, and a server with the switch returned before its first checkpoint. 42 of 100 files that nobody had deleted got 404 for good, at cluster versions 2 and 3.

**Cause.** That importer first deletes the files that the current map lacks. The server took its lease and [restored the first map](returning-replicas-lose-import-state.md), in which those tombstones are deletes of clients.

**Fix.** The server waits until the lease of an unswitched volume is released, or has had no renewal for 10 s. It then refuses a map with a deleted file, unless its catalog had that tombstone before the rebuild,
the delete is recorded, or the file precedes the current switched map. It keeps a refused map, and repeats its deletes. An unswitched volume also refuses a map in a lost part, unless the server has that map itself.
All 100 files now got 200 at both versions, also if the importer was killed before the return.

**Failed attempt.** A switched volume refused such a map too, which let its importer continue. A second model tester lost 40 of 40 ids that way, and none without the refusal.

**Rejected.** Waiting for the lease of a switched volume too: its importer would keep [the garbage of the missed pass](returned-garbage-deletes-guard.md) as guards.

**Not covered.** In a switched volume, the check misses garbage that an importer of 0.2.0 deletes just after it, or that has only keys below the current map's. It also ignores dropped parts. None of these was reproduced.

**Tests.** `TestMissedMapIsRestoredOnlyIfItDeletesNoLiveFile` in `internal/imported`. `TestMissedSwitchIsRestoredAtClusterVersion2` took a held lease; it now requires a refusal first, and the same state after the timeout.

**Cost.** A restore reads the map and the bitmaps, and is 10 s later if the rebuilt state has a stale lease. The forwarding lasts that much longer. Unmeasured.
