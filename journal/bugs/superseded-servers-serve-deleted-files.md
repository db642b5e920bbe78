# Superseded servers serve deleted files

**Found by** a model tester of the known limits, on real processes.

**How it showed.** All three replicas of a volume kept running without the log, and served 20 of 20 files whose deletes got 202 elsewhere. Once, copies of two disks ran at the same addresses in a second network.
Once, repair recreated the index replicas, and `admin confirm-stopped` was run while the old ones were only cut off.

**Cause.** [Outage reads](../outage-reads.md) assume that an address leads to one process, and that an operator's confirmation is true.

**Fix.** They are now the setting `outage-reads`, which is off by default. Every other read follows a round with the metadata majority. With the setting, the bug remains.

## Failed designs

`TestEachDefenseOfOutageReadsFailsWithinTheFaultModel` visits every state of a small model of each. None was built into the servers: the whole-system simulation cannot stop one host's monotonic clock.

| Design | Holds through | Serves a deleted file after |
|---|---|---|
| The shards refuse a replica that their log has removed | Any clock fault | A partition that leaves the shards with the old replicas. Full replicas and cached files need no shard at all |
| A lease on the monotonic clock, which deletes wait out if no replica's process has stayed the same | Partitions, paused processes, steps of the wall clock | A suspension of the hosts, which stops that clock |
| The same on the wall clock | Partitions, suspended hosts | A step back |
| The same on both clocks | Either fault alone | A suspension, with a wall clock that resumes where it stopped |

A lease of length L would also end the reads of an outage after L, and refuse all deletes for L after every power loss of the site.

## Why no design holds

Take any protocol in which the replicas of a volume, cut off from the log, answer some read R with 200.

1. In the first execution, the metadata nodes are down, and R arrives.
2. In the second, the replicas' hosts are suspended just before R, with their clocks. Copies of their disks start at the same addresses in another network, with the metadata nodes, and a client repeats a delete there. The hosts then resume, and R arrives.
3. In the third, the hosts lose power at that moment, and restart from their own disks. The client repeats the same delete.

The delete gets 202 in the third, since deletes are promised after a power loss. The copies and the metadata nodes see the same in the second, so it gets 202 there too.
The originals see the same in the first and the second, so R gets 200 after that 202. Only a bound on clocks, an identity of hosts that no copy shares, or an operator's true statement after every power loss separates the executions, and each is a new assumption.

**Tests.** `TestSupersededServersServeNoDeletedFile`. `TestSupersededServersWithOutageReadsServeNoDeletedFile` is expected to fail.

**Cost.** By default, every read gets 503 while the metadata nodes have no majority, or while its server cannot reach them. A normal read is unchanged; its speed was not measured.
