# Deletes keep failing after full disks have space again

**Found by** seed 1000081 of `make simulate-system`, at a development commit of release 0.4.1.

**Symptom.** Four minutes after the disks had space again, every delete in one volume still got 503, and its compaction stood still. 62,396 goroutines waited for the replicas' `filesMutex`.

**Cause.** On a full disk, each key got its own task with several syncs under that mutex. A task outlasted the request that had timed out, and each repetition added more, so the queue grew for as long as the disk was full.

**First fix.** The keys of a request share one task and its syncs, and a task waits for its turn only as long as its request lasts. That ended the backlog, but not the failures:
seed 228 then ran into its timeout with 873 waiting tasks. Each request still had its own syncs, so most timed out and were repeated.

**Fix.** All waiting requests of a replica also share their syncs.

**Tests.** `TestDeletesOnAFullDiskLeaveNoBacklog` and `TestWaitingDeletesOnAFullDiskShareTheirSyncs`.

**Cost.** None on a disk with space, which does not take this path. Not measured otherwise.
