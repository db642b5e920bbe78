# The index had no restore point for minutes, and looked healthy

**Found by** a model tester of the name index.

**Symptom.** 107 s after the checkpoint's servers were given up, the archive had no restore point, and `status --check` exited with 0.

**Cause.** The archiver listed the archive every 5 minutes, and meanwhile counted the segments after the lost checkpoint as archived.

**Failed attempt.** [The lag by samples](index-archive-stops.md) trusts the archiver's last listing.

**Fix.** It lists the archive every 25 s, and so saves a new checkpoint or reports a lag.

**Test.** `TestLostCheckpointIsReplacedWithin30Seconds`.

**Cost.** Twelve times as many listings, after each of which the archiver reads the unarchived clock reports again. Not measured.
