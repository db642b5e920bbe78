# A rebuild put one server in two moves of a volume

**Found by** the whole-system simulation, and shown on real processes by a model tester of the known limits.

**How it showed.** A server kept a retired replica for a failed upload, and had the learner of another move of that volume. It crashed as a rebuild ended, and all 40 files got 503 although three running servers had them.

**Cause.** The rebuild made the retired replica the source of a move. A move confirms its volume only with both its replicas, so one server's failure left one of three.

**Fix.** The reinstated replica prefers a target on its own server. A learner of another move there is rolled back, if it is present and its source holds all its files.

**Rejected.** Not reinstating the replica. Its uncommitted files may be saved ones, which would get 404.

**Test.** `TestVolumeWithAReinstatedReplicaCanBeConfirmedWithoutItsServer`.

**Cost.** That move starts again; the scheduler already removed its learner within a second. Not measured.
