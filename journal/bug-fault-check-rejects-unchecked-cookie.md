# The fault check rejected a documented answer to a wrong cookie

**Found by** a model that ran `make test-faults-overlapping`, once, on overloaded cores.

**Symptom.** The check reported "request served without permission". A forwarded delete with a wrong cookie had got 202, and had deleted nothing.

**Cause.** Only the old cluster knows the cookies of a forwarded volume. If it does not answer in 3 s, the delete is recorded with its cookie and gets 202, as
[the manual](../docs/imports.md#deletes-during-the-move) says. That record affects only the id with that cookie. The check took every 202 for a delete of the file.

**Fix.** The check accepts a 202 that took 3 s or more and reports the size 0. Every other success is still a violation, and every replica must still serve the file afterwards.

**Rejected.** A 503 for an unanswered delete: beside one paused old server, [all deletes then fail](bug-forwarded-deletes-return.md).

**Test.** `TestWrongCookieMayGet202OnlyAfterATimeoutOfTheOldCluster`.

**Cost.** None.
