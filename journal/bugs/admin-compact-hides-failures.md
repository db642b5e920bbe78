# `admin compact` called a failure done, or hung beside it

Found by a model tester of disks and repair, with one disk that another program had filled.

**How it showed.** The command printed "Done." although that replica kept all its garbage. After further deletes it never ended, and the two other replicas were not compacted.

**Causes.** A replica reported a grant as finished whether or not it had failed. And the command granted only while nobody had a grant, but the scheduler renews that of a failing replica with no gap.

**Fix.** The command takes over a finished grant. A replica's report says whether its compaction failed, and the command then exits with 1 once the others are done.
Garbage that remains is no evidence, since files may be deleted meanwhile.

**Tests.** `TestFailingReplicaDoesNotBlockARequestedCompaction`, `TestRequestedCompactionReportsItsFailures`.

**Cost.** A field in heartbeats and snapshots, so failures are reported only from cluster version 3.
