# A lost shard with an import's map broke `ls` for the whole cluster

- **Found by:** a model tester of upgrades and rebuilds.
- **Symptom:** After the waiver, 40 of 40 ids got 503. `ls`, `rm` and `import` exited with 5, and named the waiver that was already made.
- **Cause:** The waiver detected a lost map only by its holders, and an index replica holds every key of its stripe. `ls` stopped at the first map that it could not read.
- **Fix:** After it retires a stripe, the waiver asks every remaining replica whether the map is in a lost shard, and then gives it up like any lost map. `ls` reports an unavailable map, and goes on.
- **Test:** `TestWaiverOfAStripeGivesUpOnlyALostMap` in `test/fencing`, and `TestListContinuesPastAnUnavailableMap` in `test/imports`.
- **Cost:** As with any lost map, the files in the intact shards lose their ids, and must be imported again.
