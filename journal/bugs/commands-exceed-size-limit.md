# Two commands grew past the size limit with the cluster

**Found by** a model tester of the metadata nodes, by reading. Unit tests confirmed the sizes; no real cluster of that size was run.

**Symptom.** The log refuses a command of over 768 KiB. The simultaneous heartbeats of 600 servers with 24 disks, as after a partition, exceed that, and would all fail.
So does the `RecordRestart` of 300,000 volumes that are open or were sealed recently, without which a restarted cluster never serves.

**Cause.** A batch of heartbeats was bounded by its replica statuses, and not by its disks. `RecordRestart` had no bound.

**Fix.** A batch ends at 512 KiB, and the next follows after its commit. `RecordRestart` is split at 32,768 volumes; each part may be repeated, and the history is confirmed only after the last.

**Also examined.** Commits, deletes, reports and the scheduler's changes have bounds.

**Tests.** `TestSimultaneousHeartbeatsOfAllServersFitTheirCommands`, `TestRestartWithManyOpenVolumesFitsItsCommands`.

**Cost.** One more size computation for each heartbeat, not measured. No format changes.
