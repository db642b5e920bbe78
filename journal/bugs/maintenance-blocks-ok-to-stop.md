# A maintenance blocked `ok-to-stop` during a conversion

- **Found by** a model tester of the rolling restart.
- **Symptom.** After `maintenance start --rack` during a conversion to index replicas, `ok-to-stop` refused the rack until the maintenance ended.
- **Cause.** A conversion ends only while all shards are outside maintenance, and nothing rolled it back. `ok-to-stop` counts neither a replica in the rack nor the source of a move into it.
- **Fix.** The scheduler rolls back the conversion of a working full replica while a shard of the stripe is in maintenance. The rules of `ok-to-stop` are unchanged.
- **Failed attempts.** None.
- **Test.** `TestConversionsAreRolledBackWhileAShardIsInMaintenance` in `internal/meta/scheduler`.
- **Cost.** Those index replicas are copied again after the maintenance. Not measured.
