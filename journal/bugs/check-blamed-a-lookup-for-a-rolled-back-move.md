# The simulation blamed a lookup for a move that was rolled back

**Found by** seed 279 of the system simulation, at `7fa3b4c`.

**Symptom.** A lookup of a volume named a server that the volume's details had neither before nor after it.

**Cause.** The check was wrong. The lookup waited at a metadata node for several seconds. A move to that server began at 119.93 s, the lookup was answered at 122.12 s, and the move was rolled back at 122.13 s, just before the check read the details again.

**Fix.** The details have the id of the next replica, and the check also requires that to be unchanged. So it skips a lookup during a move that is rolled back, as it did during one that stays.

**Test.** That seed, with only this change.

**Cost.** `admin volumes --json` has the field `nextReplica`.
