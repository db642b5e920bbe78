# A transient state returned encoded volumes to replicas

- **Found by** model testers of large sites and of erasure coding.
- **Symptom.** Every stripe was retired after a long outage under `pause repair`, and when a server joined a cluster on one machine.
- **Cause.** The planner retired a stripe whenever it counted fewer hosts than shards. It ignored the pause, and a server that has not reported its machine's id counts as a second host.
- **Fix.** Nothing is retired while repair is paused. A lack of hosts retires a stripe only if one of its disks needs a replacement. A second host retires it only once it is identified and reachable.
- **Failed attempts.** None.
- **Tests.** `TestStripeOutlasts*` in the scheduler.
- **Cost.** None.
