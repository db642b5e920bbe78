# Full disks or a maintenance kept deleted files in stripes

- **Found by** model testers of erasure coding and of the maintenance.
- **Symptom.** In a full cluster, deletes in encoded volumes freed nothing, and uploads kept their 507. With a running rack in maintenance, `admin compact` made no progress.
- **Cause.** The replacement of a stripe was placed like a first stripe: outside the headroom, and on servers outside maintenance. A popular stripe was retired without room for replicas, and could then not be encoded again.
- **Fix.** The replacement falls back to the group of the active stripe. That adds no dependency on any server, and frees more than it takes, so one at a time may use a disk's headroom. The garbage threshold is lower on full disks, as for replicas. A retirement for popularity needs room.
- **Failed attempts.** None.
- **Tests.** `TestStripeIsReclaimedOnFullDisks`, `TestStripeIsReclaimedWhileARunningRackIsInMaintenance`.
- **Cost.** Full disks are encoded again at 5% of garbage instead of 25%. Not measured.

## Uploads that outgrow their reservations

- **Found by** a rerun of the same case on a busy machine, where it failed in two of three runs.
- **Symptom.** Most deleted bytes remained after three deadlines, and uploads kept their 507.
- **Cause.** Ids that are assigned already let a volume outgrow its reservation, so uploads can take the scheduler's whole headroom on a small disk. A shard could use only the space that an upload may use, so one such disk stopped every stripe of its groups.
  Seven reruns passed, in three of which a shard write was refused with under 300 KB free. With ids assigned ahead, the first run on real processes kept 201 of 240 deleted files and its 507. The failed runs left no logs, so only their symptom is known to be the same.
- **Fix.** A shard may use half of the disk's own headroom if that disk has a shard of an earlier stripe of the volume. Heartbeats report that space as `reserve_bytes`, and the scheduler counts it for a replacement in the same group. An older server reports none.
- **Test.** `TestStripeIsReclaimedAfterUploadsHaveFilledItsDisks`. On real processes, all 240 files were then erased. Uploads still got 507 at that moment, with 33 MiB freed on seven disks.
- **Cost.** A few bytes for each disk in a heartbeat. The archive of the name index shares that space until the old shard is erased. A shard that exceeds it, at most 128 MiB, still needs other free space.
