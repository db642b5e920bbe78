# The drain that ends a wait for witnesses was refused

Found by a model tester of the confirmation of volumes. No release had it.

**Symptom.** Two of three servers stayed down after an outage. The 503 said to drain them, and the drain failed with "has no target".

**Cause.** A drain that leaves fewer than three failure domains is refused, to protect the uploads. That ignored its second purpose, which is to give up a witness.

**Fix.** It is accepted for an unreachable server while the history is unconfirmed, or one of its volumes awaits an unreachable server. The 503 names `--no-wait`, since such a drain cannot end.
The status has a problem with the same command. It had only a link, which another failure of the reads could hide.

**Tests.** `TestDrainWithoutATargetIsAcceptedOnlyForAnAwaitedWitness`, `TestLostServersOfThreeAreDrainedWhileTheHistoryIsUnconfirmed`, `TestUnconfirmedVolumesFailReads`.

**Cost.** If those servers return, uploads wait until the drains are canceled or servers are added.
