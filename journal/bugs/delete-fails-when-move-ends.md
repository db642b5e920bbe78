# With one server down, a delete got 503 when its volume's move ended

**Found by** a model tester of the fix that stopped a target from acknowledging a delete. No release has the bug.

**Symptom.** Four or five of about 850 deletes got 503 while volumes moved and one server was killed or paused.

**Cause.** The coordinator counted witnesses by its cached volume, in which the new replica was still a target. The source already knew of the move's end, and refused.

**Fix.** After a refusal, the coordinator looks the volume up behind a barrier, while it waits for the other answers. If there is a new witness, it asks the current replicas again, within the same timeout.

**Failed attempt.** With a lookup only for cached volumes that have a target, the test still failed once in 15 runs: a small move can start and end during one delete.

**Also examined.** Deletes of imported files use the same function. Drops and erasures retry by themselves.

**Test.** `TestDeleteSucceedsWithoutOneServerWhenAMoveEnds`. Its first form failed about once in 70 runs: two polls of 100 ms, its own and the simulated dial's,
could keep the source cut off beyond the delete's timeout of 700 ms, and 503 is then right. It also missed the bug in 11 of 12 runs, since the source had not yet learned of the move's end.
It now restores the link as soon as the source has learned that, and fails in 20 of 20 runs without the fix.

**Cost.** One barrier and one lookup for each refusal; unmeasured.
