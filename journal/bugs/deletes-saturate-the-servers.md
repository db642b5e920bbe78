# A backlog of deletes made three times as many calls

**Found by** a model that ran `make test-faults` on too few cores. No release has the bug.

**Symptom.** At 7,000 uploads and deletes a second on 6 cores, which left no idle time, 226 answers took up to 1.3 s, all just after an outage. Most of the slow calls were deletes.

**Cause.** [The wait for two tombstones](rebuild-undoes-deletes.md) gave every delete its own call to each replica, each with a goroutine, timers and a queued lookup. The other steps
of a delete share their calls, and so get cheaper in a backlog. This one took the spare time in which a backlog drains.

**Fix.** The deletes of a disk have at most two calls in progress to each disk of their replicas, and further deletes share the next. The replica makes one lookup and one sync for a call. The disk is part
of the key so that a slow one delays no other. A refused call is repeated for each of its files, so one volume or key fails no other delete.

| The check's load with no fault, on 12 cores; one run of 4 s each | 0.2.0 | Before | After |
|---|---|---|---|
| Uploads/s, each with a read and a delete, of 40,000 offered | 35,800 | 28,100 | 32,600 |
| Cores that the volume servers used at 12,000/s | 4.0 | 5.1 | 4.9 |

**Tests.** `TestBacklogOfDeletesSharesOneCall` and `TestRefusedTombstoneFailsNoOtherDelete` in `internal/replica`.

**Cost.** A delete can wait for one earlier call, and so for one more sync. The procedure already took a list, so the protocol is unchanged.
