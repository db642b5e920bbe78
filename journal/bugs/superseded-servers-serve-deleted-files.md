# Superseded servers serve deleted files

**Found by** a model tester of the known limits, on real processes.

**How it showed.** All three replicas of a volume kept running without the log, and served 20 of 20 files whose deletes got 202 elsewhere. Once, copies of two disks ran at the same addresses in a second network.
Once, repair recreated the index replicas, and `admin confirm-stopped` was run while the old ones were only cut off.

**Cause.** [Outage reads](../outage-reads.md) assume that an address leads to one process, and that an operator's confirmation is true.

**Fix.** They are now the setting `outage-reads`, which is off by default. Every other read follows a round with the metadata majority. With the setting, a [lease](../outage-reads.md#the-lease) removes both cases:

1. A server reports for a read only within `outage-read-lease` of the start of its last successful barrier, by its monotonic and by its wall clock. A barrier closes every replica that was taken over before it.
2. A replica that was not open since its volume's creation coordinates no delete for the lease and a sixteenth. After that, every set of processes with leases includes it, and so sees its intent.
3. A peer that knows the same replica set records the replica's token, and passes on its own remaining wait. So a rolling restart or a move delays no delete.
4. Each report has the tokens that its replica knows, and a read fails if one of them exceeds that of another reporter. The log does not send the new tokens of a sealed volume, so the set's fingerprint cannot have them.

5. From cluster version 5 on, a registration records the process's lease, and raises the cluster's maximum. A replica waits in step 2 for the longer of that maximum and its own lease, also without `outage-reads`.
   A metadata node lowers the maximum once no registered process has had so long a lease for its duration and a sixteenth, so the wait ends for a cluster that turns the setting off.
6. The history position on every disk has that maximum, and a rebuild keeps the highest. The volumes in the catalogs have it too, but a volume that was sealed before the setting keeps 0.
   Only each server's last position counts. At first the older slot of its history file did too, so a rebuild of an idle cluster restored a lease that had ended, as a model tester of the fix found (`TestRebuildOfAnIdleClusterRestoresNoLeaseThatHasEnded`).

The recorded lease is at most an hour. Otherwise one mistyped setting would block deletes after every power loss for as long as it says, and correcting it would not help.

Our first version of step 3 passed on only a wait that had ended. On real processes, the wait of recreated index replicas then started again after 30 s, and no delete got 202 within a minute.

## What the simulation showed

The invariant `Cloned site` clones all volume servers, confirms falsely that the originals have stopped, repeats deletes at the clones until they get 202, and then reads at the originals. The lease is 40 s.

| Fault of all originals meanwhile | Result |
|---|---|
| None; a pause; a step of the wall clock back by 40 or 160 s; a pause and a step | No deleted file is served |
| A suspension that stops the monotonic clock | No deleted file is served |
| A step back, with the wait of step 2 removed | A deleted file is served |
| A suspension that stops the monotonic clock, and a step back | A deleted file is served |

In that last execution the originals lost the log at 74.3 s. At 80.7 s they were suspended, and their wall clocks were set back by 160 s. The clones refused the delete until the lease had passed, and then acknowledged it.
The originals resumed at 117.7 s, with 7 s of the lease used by either clock, and answered 200.

## What remains

| Case | Why |
|---|---|
| Both clocks of every original fail together | See below |
| The lease is 0 | The operator has chosen reads of any length. The argument below then needs no suspension. A record of that lease could only make the successors wait forever, also after an ordinary power loss, so it counts as none. We kept the value: it is never a default, and the only one that keeps the promise of release 0.4.0, reads through an outage of any length. `make test-promises-outage-reads` needs it too |
| The successors have a shorter lease or no `outage-reads`, and the log lacks the originals' lease | The metadata is rebuilt only from disks that precede the lease. They equal those of a cluster that never had one, whose deletes must not wait. The originals may also have lost the log before they could register at cluster version 5, or have a lease above an hour. Refusing such a lease would leave only 0 for longer outages |

A fence at the shards, which refuses a replica that their log has removed, was not built: the lease covers its one case. In the model of `TestEachDefenseOfOutageReadsFailsWithinTheFaultModel` it fails
in a partition that leaves the shards with the old replicas, and full replicas and cached files need no shard at all.

## Why no design holds

Take any protocol in which the replicas of a volume, cut off from the log, answer some read R with 200.

1. In the first execution, the metadata nodes are down, and R arrives.
2. In the second, the replicas' hosts are suspended just before R, with their clocks. Copies of their disks start at the same addresses in another network, with the metadata nodes, and a client repeats a delete there. The hosts then resume, and R arrives.
3. In the third, the hosts lose power at that moment, and restart from their own disks. The client repeats the same delete.

The delete gets 202 in the third, since deletes are promised after a power loss. The copies and the metadata nodes see the same in the second, so it gets 202 there too.
The originals see the same in the first and the second, so R gets 200 after that 202. Only a bound on clocks, an identity of hosts that no copy shares, or an operator's true statement after every power loss separates the executions, and each is a new assumption.

**Tests.** `TestSupersededServersServeNoDeletedFile`, and those of `test/fencing/outage_lease_test.go`. `TestSupersededServersWithoutALeaseServeNoDeletedFile` and `TestSuccessorsWaitForTheLeaseAfterARebuildFromCopiesThatPrecedeIt` are expected to fail.

**Cost.** By default, every read gets 503 while the metadata nodes have no majority, or while its server cannot reach them. With the setting, those reads end after 5 minutes, and deletes get 503 for 5 minutes and 19 s after all replicas
of their volume have restarted at once. That wait lasts for one more lease after the setting is turned off, and applies to all servers if one has the setting. Each server then makes one more barrier a second. A normal read is unchanged; its speed was not measured.
