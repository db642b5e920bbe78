# With one server down, a delete got 503 when its volume's move ended

**Found by** a model tester of the fix that stopped a target from acknowledging a delete. No release has the bug.

**Symptom.** Four or five of about 850 deletes got 503 while volumes moved and one server was killed or paused.

**Cause.** The coordinator counted witnesses by its cached volume, in which the new replica was still a target. The source already knew of the move's end, and refused.

**Fix.** After a refusal, the coordinator looks the volume up behind a barrier, while it waits for the other answers. If there is a new witness, it asks the current replicas again, within the same timeout.

**Failed attempt.** With a lookup only for cached volumes that have a target, the test still failed once in 15 runs: a small move can start and end during one delete.

**Also examined.** Deletes of imported files use the same function. Drops and erasures retry by themselves.

**Test.** `TestDeleteSucceedsWithoutOneServerWhenAMoveEnds`.

**Cost.** One barrier and one lookup for each refusal; unmeasured.
