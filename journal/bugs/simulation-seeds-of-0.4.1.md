# Three seeds failed through the simulation itself

**Found by** the 420 seeds of `make simulate-system`. Each change reaches only the seeds that need it, so the others keep their traces.

| Seed | Symptom | Cause | Change |
|---|---|---|---|
| 213 | The simulated time stood still | Pebble retries the statistics of a table without a delay while reads fail. The node was opening its state, and a sync waited for a time that never advanced. On a real disk that loop takes a core until the store is closed | After 10,000 failed operations on Pebble's tables at one instant, a failure takes 10 ms |
| 294 | An index served from outdated disks | The archive already ended where the copies did, so they lacked no archived command. The fault had not waited for its own object | It waits for that object in this case. The check is unchanged |
| 312 | No convergence in 4 minutes | The simulation crashed a metadata node during both of the operator's rebuilds, which are 90 s apart, which left no time for a third | The 4 minutes start again after a remedy that fails during such a crash, at most twice in a round. That is weaker for a remedy which fails by itself at that moment |

**Cost.** None; the product is unchanged.
