# A client never learned the new replicas of a volume

**Found by** a model tester of the gateway.

**Symptom.** After two replicas were drained and stopped, a gateway sent every read to the third. Its pause of 2 s delayed 60 of 60 reads past 1 s.

**Cause.** A cached list was dropped only when a whole call failed.

**Fix.** A list that has an unresponsive server expires after 5 s. That missed a client that was idle during the drains, so a read that takes 600 ms also looks the volume up, and starts again if it finds new replicas. A lifetime for every list would add a lookup to nearly each read of a cold volume.

**Tests.** `TestCachedLocationsWithAStoppedServerExpire`, `TestSlowReadFindsNewReplicas`.

**Cost.** While a server is down, one lookup in 5 s for each of its volumes that a client uses.
