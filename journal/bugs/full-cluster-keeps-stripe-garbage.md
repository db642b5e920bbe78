# Full disks or a maintenance kept deleted files in stripes

- **Found by** model testers of erasure coding and of the maintenance.
- **Symptom.** In a full cluster, deletes in encoded volumes freed nothing, and uploads kept their 507. With a running rack in maintenance, `admin compact` made no progress.
- **Cause.** The replacement of a stripe was placed like a first stripe: outside the headroom, and on servers outside maintenance. A popular stripe was retired without room for replicas, and could then not be encoded again.
- **Fix.** The replacement falls back to the group of the active stripe. That adds no dependency on any server, and frees more than it takes, so one at a time may use a disk's headroom. The garbage threshold is lower on full disks, as for replicas. A retirement for popularity needs room.
- **Failed attempts.** None.
- **Tests.** `TestStripeIsReclaimedOnFullDisks`, `TestStripeIsReclaimedWhileARunningRackIsInMaintenance`.
- **Cost.** Full disks are encoded again at 5% of garbage instead of 25%. Not measured.
