# A waiver discarded an import's map although its stripe was intact

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After the loss of all three index replicas and their waiver, 40 of 40 imported files got 404. `ls --without-holder` listed the intact files of such a volume.
- **Cause:** `ListKeysWithoutHolder` looked only at replicas, so until repair had filled a new one, no file of a stripe had a holder.
- **Fix:** A stripe with a remaining shard is the holder of its files. Whether a map lay in a lost shard is decided only by asking the replicas.
- **Test:** `TestWaiverOfAllIndexReplicasKeepsTheMapInTheStripe`, `TestStripeWithoutReplicasHoldsItsFiles` and `TestWaiverOfAStripeGivesUpOnlyALostMap` in `test/fencing`.
- **Cost:** Not measured.
