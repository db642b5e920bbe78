# A volume whose disks are all lost cannot be removed

**Found by** a model tester of request histories, on real processes. **Open,** except for the error text.

**Symptom.** Deletes in the volume get 503 and have no effect, `admin remove-server` is refused, and `status --check` fails, also after drains and `admin recover --declare-loss`.
With empty disks at the old addresses, volume servers blamed "no majority of the metadata nodes".

**Cause.** Only a replica accepts a delete, and [a drop needs two](drop-counts-absent-replicas.md). A volume server retried the lookup's definite answer until its timeout, and then reported no majority.

**Fix of the text.** That answer is no longer retried, and reaches the client: "the disks of all replicas of volume N are missing".

**Why the rest is open.** These options were rejected from the code, and not built:

- A drop after an existing command. A disk that returns erases its replica of a dropped volume at once, and no command permits that: `--declare-loss` promises to erase nothing,
  a drain can be cancelled, and the runbook repeats `remove-server` until it stops refusing. An outage of three servers could become a loss.
- Deletes without a replica. The Go client, the gateway and the volume servers would each need a new route, and no disk would have the tombstones or the drop for a rebuild.

A fix needs a new command that names the volume and says that it erases it.

**Tests.** `TestErrorOfALostVolumeNamesItsDisksUntilOneReturns` fails without the fix of the text. `TestLostVolumeIsDroppedWithItsLastFile` is expected to fail.
