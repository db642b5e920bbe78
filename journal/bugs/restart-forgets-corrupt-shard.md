# A restart forgot that a shard was corrupt

- **Found by:** a model tester of erasure.
- **Symptom:** A server restarted before it had rebuilt a corrupt shard. The shard then counted as intact, was not rebuilt, and `ok-to-stop` permitted the stop of another shard's server.
- **Cause:** The finding was only in memory, until the scrub's next pass.
- **Fix:** An empty, durable marker file records it, and goes with the rebuild or the erasure of the shard.
- **Test:** `TestCorruptShardIsRebuiltAfterARestart` in `test/fencing`.
- **Cost:** One sync of the directory for each corrupt shard, and one more listing at a start; not measured.
