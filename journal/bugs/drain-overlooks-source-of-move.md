# A drain was refused although it had a target

**Found by** a model reviewer of the design.

**Symptom.** With four servers and a running move of a volume, the plan for the drain of another of its servers had no target, so `admin drain` advised adding a server.

**Cause.** The plan counted the source of the running move as a holder, although that server is free once the move ends.

**Fix.** The plan names that server, if it is in service and in a free failure domain. The scheduler already used it.

**Test.** `TestDrainMayUseTheSourceOfARunningMove`.

**Cost.** None.
