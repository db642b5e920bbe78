# A foreign volume disk halted metadata nodes

Found by a model tester of the metadata tier.

**Symptom.** A disk of an earlier bootstrap that had once been recovered halted all five nodes. Beside a refused server, 10 of 10 emptied nodes halted instead of recovering.

**Cause.** Positions were compared by recovery count before incarnation. And a node judged that the cluster had no volume from its local state, before it had caught up.

**Fix.** The incarnation is compared first, and the node catches up before it halts. A foreign metadata peer still halts its peers, since its votes may have entered their log.

**Tests.** `TestDiskOfAnotherBootstrapHaltsNoNodeAndEntersNoRecovery`, `TestRebuiltChain`.

**Cost.** A read round for each foreign call while a node has no volume.
