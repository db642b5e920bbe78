# A retired target had its whole volume read every 5 seconds

Found by a model tester of the repair from retired targets, which caused it.

**How it showed.** While one file awaited its repair from a retired target, or a replica did not answer for it, the other replicas read the volume's files again at each retry.

**Cause.** `compareRetired` kept nothing between its attempts.

**Fix.** It remembers the keys that failed, and compares those first. Only once they pass does it compare all files again, so the erasure still rests on one complete pass.
A backoff was the alternative, but it would have let the offers of those files expire.

**Test.** `TestRetiredTargetRetriesOnlyTheFilesThatAwaitARepair`. With 200 other files, the comparisons of 30 s made 4,908 reads before, and 108 after.

**Cost.** A file that becomes corrupt everywhere in the meantime is offered only after the earlier ones are repaired. The target keeps it.
