# A drop counted absent replicas, or waited for them forever

**Found by** a model developer, in a test for a limit of the guarantees.

**Symptom.** Two of a volume's servers died and were drained, and its last file was deleted. The volume was neither dropped nor repaired after new servers had joined.

**Cause.** A drop acknowledges every delete, so it needs two replicas that have synced the tombstones. The scheduler and the controller both counted a missing or drained disk as one, although that shows nothing.
They also disagreed: only the scheduler counted the disks of a drained server. It then planned a drop in place of a repair, and the controller withheld that drop.

**Fix.** Both count only replicas that answer. A volume with fewer than two is repaired first, which copies no file.

**Failed attempt.** An exception for volumes whose replicas are all out of service kept the disagreement, and a drop that no disk has recorded.

**Test.** `TestEmptyVolumeOfTwoDrainedDeadServersIsDroppedAfterItsRepair`, in simulation. No test shows the early 202 beside missing disks.

**Cost.** An emptied volume stays if all three of its disks are lost before the drop.
