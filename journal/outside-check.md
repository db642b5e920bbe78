# Checking the promises from outside

The simulator covers the log, but not the servers around it, their goroutines, TCP or the kernel. The promises are about
what a client sees, so they needed a check that sees only that. It was written from the requirements and the user documentation,
without reading the servers' code. [Testing](../docs/testing.md) describes it and has the current results.

## Judging a history

| Option | Result |
|---|---|
| Assert in the load generator | It cannot judge a request that overlaps a write, or a write with no answer. Those are the cases that matter. |
| porcupine for each file | Exact, but a search, and popular files have thousands of overlapping reads. Not tried at full size. |
| Compare extreme times (chosen) | A file only goes from absent to saved to deleted, so the first proof of each state decides. 10 million operations take 4.1 s on 32 cores. |

porcupine stayed, as the oracle of a randomized test of the chosen check. At seed 154 it found a case that the first version
missed: a read that overlaps both a finished delete and an upload that began after that delete.

Delay first looked like plain latency. But a node that answers 503 at once for three seconds has perfect latency, so a delay
counts from the first of an unbroken run of failures.

## An hour at peak rate

The first runs had 4,000 to 12,000 requests a second. An hour at 40,000 uploads a second is 650 million operations of 56
bytes, on 144 million files.

| Option | Result |
|---|---|
| Keep everything, and judge it at the end | Estimated, not run: 36 GB, twice that while it is sorted, and no verdict for an hour. |
| Let the bulk load assert its own answers | Rejected: the reads that race with writes would again go unjudged. |
| Judge a file once it is deleted (chosen) | After a delete, every success is a violation, so one bit replaces the file's operations. One core checks about 650,000 operations a second. |

A verdict on a prefix of the history is final only if no unseen operation overlaps it. So the check runs 35 s behind, which is
more than any timeout, and judges a file only when none of its operations crosses that horizon. An independent review ran the
old and the new check on 400,000 random histories. The new one missed 2 of 205,095 violations: a failed delete took effect, the
file was forgotten, and a repeated delete then succeeded without a majority. Such a file is now kept.

The files cannot stay: at 4,096 files a second, the repair of one lost disk would outlast the run. With a mean lifetime of 5 s,
200,000 are live and that repair takes a minute. Reading each file just before its delete verifies all of them.

One Go client was the first attempt. On 18 busy cores it queued its uploads for a second while HTTP uploads took 25 ms, so the
load now uses four. That was taken for overload of the machine; see bug 12 below.

The number of scenarios in progress was first bounded at one second of load. After an outage, new uploads then wait behind
that backlog for a second on any machine without spare cores, so the bound became half a second, before the first run at full
rate. That makes the backlog after a stall smaller, and the loss shows only as a lower rate, which is why the report gives the
tenth percentile.

### The runs

| Commit | Where | Length | Operations | Wrong | Late |
|---|---|---|---|---|---|
| `2967e01` | 32 cores | 2.6 minutes | 28 million | 0 | 50,000 uploads, up to 1.8 s: bug 12 |
| `69fb926`, before a rebase | Separate machines | 5 minutes | 59 million | 0 | Two of `/submit`, up to 1.9 s: bug 13. Once, one volume server answered nothing for 1.0 s; the cause is unknown. |
| `98e04d8` | Separate machines | 3 minutes | 32 million | 0 | 620 uploads, up to 2.0 s: bug 13 |
| `418eb4c` | 32 cores | Stopped after 9 minutes | 87 million | 0 | 34,000 operations, up to 2.2 s |
| `418eb4c` | Separate machines | Stopped after 9 minutes | 101 million | 0 | 0 |
| `7f2e995` | 32 cores | 60 minutes | 616 million | 0 | 36,880 uploads, up to 2.3 s |
| `7f2e995` | Separate machines | 20.5 minutes | 227 million | 0 | 0 |
| `ff1ff8b` | Separate machines | 14 minutes of faults, then 15 of load alone | 319 million | 0 | 0 |
| `336c413` | Separate machines | 20.7 minutes | 231 million | 0 | 0 |
| `ff1ff8b` | 32 cores | Stopped after 10 minutes | 102 million | 0 | 4,643, up to 1.5 s, beside another load |
| `336c413` | 32 cores | Stopped after 44 minutes, with no audit | 449 million | 2 reports: bug 16 | 0 |

The runs of `418eb4c` were stopped for a change to the key pool, made because assigns seemed to wait. Then the late kinds of
operation turned out to be exactly those that took the recorder's one mutex before their end was read: assigns, lookups and the
Go client's uploads. Its reads in the same seconds took at most 360 ms. The end is now read first, and the recorder has 64 shards.
Both changes went in together, so neither has a measured gain, and that mutex may also have inflated every earlier row.

The full hour still failed. The machine never showed less than about 17% idle, with 50 to 90 runnable threads, so that is its
ceiling. The table gives mean and longest latency in ms, for one second each.

| Second | Fault | CPU taken by the host | HTTP upload | Go read | Go upload |
|---|---|---|---|---|---|
| 1,600 | None | 4 to 5% | 21, 437 | 15, 95 | 25, 112 |
| 1,614 | Slow disks of two metadata nodes and a volume server | 12% | 57, 835 | 40, 233 | 534, 2,275 |
| 2,108 | Repair of an emptied disk | 0 | 36, 123 | 56, 353 | 131, 1,030 |
| 3,140 | Repair of a corrupt disk | 5 to 6% | 39, 124 | 49, 221 | 497, 1,450 |

The cluster answered in time, and the Go client's uploads waited, probably in its concurrency limiter, once the machine saved
fewer than were offered. Smaller episodes near 3,470, 3,486 and 3,541 s and in the last minute were not examined. It is open whether the
limiter should admit more, and whether second 1,614 has a second cause. The run was not repeated.

During that hour the checker grew to 30 GB and more, because no two keys shared a word of its bitmaps. The last byte before an id's
signature is the size of its batch, as all 136 million assigns confirmed, and the check had always read it as part of the key. So
it could miss two batches that overlap. With the key corrected, the hour's assigns were checked again and had no overlap. The
histories from the separate machines were gone by then.

### The hours with the new limiter

The late uploads of `7f2e995` did come from the [client's limiter](overload.md), which now follows throughput.

The first hour after that was spoiled by our own mistake: 18 short benchmarks, each with a cluster of its own, ran on 24 of the cores for 77 s.
The 20 late answers that were printed all ended in that time, and the 7 minutes before it had none. It was stopped and not counted.

The second reported a stale location twice, in its ninth minute: a lookup lacked the destination of a move that had ended 30 to 60 s earlier. Neither
named the source. Both destinations were one server, which had just restarted and then had its disk filled. We first took it for a false alarm, since
an incomplete replica does move off a full disk. But a sealed volume that has just been moved lacks nothing. It is bug 16, and the check is unchanged.
The run went on for 44 minutes and 372 faults with no other report and no late answer: the longest commit took 853 ms. It was then stopped, since the fix needs a new one.

### Late answers on a slower machine

The hour on `0290906` ran on another machine, whose host stole 7 to 18% of the CPU time. It was stopped after 11 minutes and 111 million
operations, with no wrong answer but 22 late uploads (1.08 s at most) and two late refusals (1.02 s). The uploads came in two episodes,
each during the pause of a volume server. But the median upload took 100 to 200 ms before those pauses too.

| Guess | Test | Outcome |
|---|---|---|
| The host stops single processors | A `SCHED_FIFO` thread on each, from the tenth minute on | No stall of 100 ms. It did not cover the late uploads. |
| The recorder's garbage collector | `gctrace` | A cycle takes 75 ms at most. |
| The recorder's 32 threads crowd out the nodes | 8 and 5 threads | Worse: p99.9 of 548 and 1,153 ms. |
| The client tries a paused server first, once it has marked all three replicas as slow | Reading | Possible, and costs one hedge delay. Not seen, not changed. |
| One hot spot in the nodes | `perf` | None. Growing the stacks of new goroutines is a tenth of a volume server; reusing them is untried. |
| **The kernel withholds the CPU** | `schedstat` | Every process waited longer than it ran, with 20% of the machine idle. |

With autogrouping, a session has the scheduling weight of one task, divided over all its processors. Eleven nodes and the load were one
session, and each kernel thread of their loop devices outweighed them on its processor. That mechanism is inferred; what we measured is the effect of the
session's nice value. The same load for 17 s, with clock jumps as the only fault:

| Uploads through the Go client | p50, ms | p99.9, ms | Stolen time, % |
|---|---|---|---|
| Nice 0 | 41 / 28 / 59 / 29 | 425 / 464 / 515 / 220 | 6.5 / 10.0 / 7.8 / 6.9 |
| Nice -15, the weight of 28 tasks | 15 / 24 / 23 / 14 | 62 / 165 / 128 / 84 | 2.8 / 5.7 / 6.2 / 3.0 |

The privileged tests now set that value. No limit, load or fault changed, and the hour was repeated with the seed that had failed. (It was first
started with a new seed, as the make target does by default, and restarted after 20 s.) A model that had not written the change judged the test as strict as before,
with these reservations: less time was stolen in every run at -15; the comparison had no pause; and starvation may have exposed a slow path that
it now hides. In the repeat, the first of those pauses gave 642 ms. Peaks of 600 to 700 ms also came four times in the first 90 s with no pause.

The host was also quieter during the repeat (1.7% stolen on average), so the repeat does not show what the nice value did.

### Late uploads after a restart of all nodes

That repeat ran its whole hour, audit and reclaim check, and **failed**: after 56 minutes with no commit over 727 ms, 27 uploads took 1.00 to 1.01 s. They
began just after a `kill all` had ended, at second 3,418.355. The two longest commits on separate machines, 940 and 922 ms, also followed such outages.
The history shows:

- The outage of 6 s left a backlog of up to 20,000 uploads in the Go clients, and new ones came on top of it.
- The backlog went to about five volumes, most of it to volume 2813. They shared the servers `volume-1`, `volume-4` and `volume-5`; `volume-2` and `volume-3` got almost no uploads.
- `volume-1` and `volume-4`, with 1,388 and 1,641 replicas, registered 0.5 to 0.7 s after the others. In the first second after the outage, `volume-1` took 158 ms for a mean read, and the others 31 to 61 ms.
- Uploads to volume 2813 ended at about second 3,419.4 whenever they had begun, as in a queue that drains. The host stole under 1%.

The late uploads of the failed start above were concentrated on a few volumes too, the first of them 0.6 s after a server's restart.
[The backlog after a restart](restart-backlog.md) has the causes, the fixes and our wrong guesses. The check is unchanged.

On `3296730`, the hour with the same seed passed: 618 million operations, 600 faults, 15 of them `kill all`, and no commit over 714 ms. Its first 549 faults were
exactly those of the failed hour. The failed hour's totals were 615 million operations, reads of up to 790 ms and refusals of up to 860 ms.

### Two runs on separate machines

Both followed one schedule of 54 faults, drawn from a seed that was fixed beforehand. One recorder ran `--rate 3000 --bulk-rate 4000`
with moves, seals and compactions, and three ran `--rate 0 --bulk-rate 12000`; volumes had 16 MiB. A fault's nodes were excused until
they answered `/readyz`, as in `test/faults`. All four histories were checked together, and shared no key.

| Commit | Faults | Acknowledged moves | Longest commit, read, refusal | Longest commit at the bulk recorders |
|---|---|---|---|---|
| `ff1ff8b` | The first 36 | 154 | 916, 904, 777 ms | 458 ms |
| `336c413` | 54 | 121 | 886, 905, 774 ms | 468 ms |

The injection of the first run was interrupted after 36 faults, and by then a newer commit was waiting, so it was audited and checked as
it stood. One of its full disks lasted 20 s instead of 11: the filling script kept taking the blocks that the server freed, one process
for each attempt. The second run filled in one process.

The margin is smaller than at `7f2e995` (720, 724 and 808 ms). The first run's 916 ms was not examined. In the second:

- About 100 assigns and lookups that began within 0.25 s took over 720 ms or got 503. The slowest, 870 ms, were at the metadata node
  whose machine had been replaced 100 s earlier, near the end of the repair of a replaced volume server. No node logged anything in those
  seconds, so a stall of that machine is as possible as one of the node.
- Twelve uploads through the Go client took up to 777 ms, just after the first power loss of all nodes had ended.
- Nothing else that had to be served took more than 736 ms.

With clocks 10 minutes wrong, 2,677 HTTP uploads got 401 from healthy servers, which is the documented limit. No call of the Go client
failed outside an outage.

Neither run met the bug that the hour on one machine found in `336c413`, a move of intact replicas off a full disk after a restart. Each
had only two full disks. Both predate its fix.

### Separate machines on `0290906`

Seed 20270108 drew 59 faults, with a new kind for bug 16: a volume server restarts, and its disk is full within 1.2 s. The injection was interrupted
after 40 faults and 20.1 minutes, 3 of them between two plans with no fault, and the load ran on to 44 minutes. For lack of time, 8 faults were dropped (2 kills, 5 power losses of
three nodes and 1 of all), and the last 11 ran for 5.9 minutes with new recorders on the same cluster. Both parts together had 567 million operations and no violation.

- Around 7 full disks, one replica left the full server, and that was an operator's move.
- A file written without fsync beside the data was lost in all 65 power losses of a node, so they were real.
- The commits of 940 and 922 ms were uploads through the Go client just after outages of all nodes had ended. A lookup of 885 ms had no fault; its recorder was slow to all 11 nodes
  in that second. The read of 931 ms was not located. A monitor on each machine saw no stall of 100 ms.
- The first part's files were audited again after the second. For the recorder with moves, the check of that audit (7 million reads) timed out and is not counted. Its live check, which knows no faults, had no
  lost or wrong file, but 16 stale locations. The one that we examined matches the repair of the replaced server.

### Separate machines on `cb6e4da`

**This run failed: in one fault, 26,519 commits and 4,549 reads took 1 s or more, up to 3.3 s.** No answer was wrong. It was not repeated.

The setup, load, seed and schedule were those of `0290906`. All 59 faults ran, in 27.1 of the load's 30.2 minutes, with pauses of 37 and 50 s between the three plans. Then came the audit,
the deletion of 80% of the data and a second audit. The four complete histories were checked together, and shared no key.

| | All faults | Without the two packet delays |
|---|---|---|
| Operations checked | 342,882,038 | |
| Uploads/s while faults ran: mean, median, tenth percentile | 39,600, 40,900, 40,400 | |
| Acknowledged moves | 183 | |
| Violations other than delays | 0 | 0 |
| Late answers | **31,068**, of which 7,763 are implied assigns | 0 |
| Longest commit, read, refusal | **3,335**, **3,138**, 828 ms | 740, 600, 828 ms |
| Disk use over live bytes, from 8 s after the deletes | 3.4 | |

The faults were 12 power losses of two metadata nodes and a volume server, and 5 of all nodes; 5 restarts with a full disk; 3 each of kill, graceful stop, pause and full partition; 2 each of
crash during recovery, slow disk, full disk, partial partition, one-way partition, packet loss, packet delay and clock jump; and 1 each of empty, old and corrupt disk, replaced machine, bandwidth cap,
kill of all nodes, kill of a metadata majority, pause of four nodes and a split with no majority.

All late answers came while two metadata nodes and a volume server sent 540 to 590 ms late, for 7 s. The fault before it delayed the same metadata nodes by 431 to 481 ms, and its longest commit took 991 ms.
On `0290906`, no request in these two faults took over 739 ms. The symptom resembles bug 13 below.

- The first late call began 1.5 s after the delay. Latency was back under 1 s about 2.5 s later, with the delay still in force. No call of the Go client failed.
- It was not only the client. All three undelayed metadata nodes refused HTTP assigns and lookups with 503, and the heartbeats of all volume servers timed out.
- One of those three logged `log was stalled` for 807 ms and then 267 ms, the run's only such warnings on an unimpaired node. Latency had begun to rise about 0.7 s before the first stall.
- The hosts stole 45%, 30% and 5% of those three nodes' CPU time during the fault, the most from the stalled one. On `0290906`, the two of them whose logs remain lost at most 4% in that fault.
- Steal alone does not explain it. Two power losses left the same majority, with 47% and 21%, and 48% and 17%, stolen from the same two nodes, and no commit took over 713 ms.
  The stalled node was at least 21% idle, and a monitor on each machine saw no stall of 100 ms in the whole run.
- Not established: the cause, and whether the changes since `0290906` have a part in it.

The restarts of all nodes had no late answer. Of the commits that began within 3 s after all nodes were ready, the longest took:

| Outage, in the schedule's order | Power loss | Power loss | Kill | Power loss | Power loss | Power loss |
|---|---|---|---|---|---|---|
| `cb6e4da` | 272 ms | 721 ms | 691 ms | 524 ms | 164 ms | 332 ms |
| `0290906` | Under 600 ms | 922 ms | 940 ms | Under 600 ms | At most 722 ms | Not run |

Of the 2.3 million commits in those six periods, 136 were HTTP requests that failed; they were not examined.

- A file written without fsync beside the data was lost in all 91 power losses of a node. In 4 of the 12 power losses of three nodes, the processes were paused together and the power
  was then cut node by node, within 2.1 s, as on `0290906`.
- The live check, which knows no faults, counted 50 stale locations. The check with the list of faults, which allows for the repair of lost disks, has none.
- The recorders' time limit was 70 minutes instead of 45, and a signal ended the load. The count of replicas that left a full disk was not repeated.

### Separate machines on `3296730`

**This run failed: 65 uploads and 1 read took 1 s or more, up to 1.26 s.** No answer was wrong. It was not repeated. The fault that failed on `cb6e4da` had no late answer,
but far less CPU time was stolen in it, so this run does not show that bug 19 is fixed.

The setup, load, seed and schedule were those of `cb6e4da`. The same 59 faults ran, in 26.0 of the load's 27.5 minutes. Then came the audit, the deletion of 80% of the data and a
second audit. The four complete histories were checked together, and shared no key.

| | All faults |
|---|---|
| Operations checked | 311,806,531 |
| Uploads/s while faults ran: mean, median, tenth percentile | 39,600, 40,900, 40,400 |
| Acknowledged moves | 113 |
| Violations other than delays | 0 |
| Late answers | **131**, of which 65 are implied assigns |
| Longest commit, read, refusal | **1,261**, **1,002**, 870 ms |
| Disk use over live bytes, from 8 s after the deletes | 3.3 |

All late answers were successful calls of the Go client, at the recorder that also runs the scenarios. At the three bulk recorders, no commit took over 454 ms. The causes are not established.

- 64 uploads began within 0.28 s after the second power loss of all nodes had ended. They went to five volumes, 59 of them to three. The symptom resembles bugs 17 and 18.
- The read began 54 ms after the fourth power loss of all nodes had ended.
- One upload, of 1,014 ms, began as the first packet delay was applied.
- After those two outages, that recorder's machine was only 7% and 5% idle in its busiest second, and each server at least 21%. In the packet delay it was at least 34% idle.
  A monitor on each machine saw no stall of 100 ms.

| Packet delay | Longest commit | CPU time stolen from the three undelayed metadata nodes |
|---|---|---|
| 431 to 481 ms | **1,014 ms**; 991 ms on `cb6e4da` | 8%, 0% and 3% |
| 540 to 590 ms | 714 ms; 3,335 ms on `cb6e4da` | 8%, 1% and 7%; 45%, 30% and 5% on `cb6e4da` |

One undelayed volume server lost 29% and 28% in these two faults. An undelayed metadata node logged one `log was stalled`, of 330 ms, 0.8 s after the second delay had ended.

Of the commits that began within 3 s after all nodes were ready, the longest took:

| Outage, in the schedule's order | Power loss | Power loss | Kill | Power loss | Power loss | Power loss |
|---|---|---|---|---|---|---|
| `3296730` | 804 ms | **1,261 ms** | 248 ms | 895 ms | 926 ms | 801 ms |
| `cb6e4da` | 272 ms | 721 ms | 691 ms | 524 ms | 164 ms | 332 ms |

All five power losses were slower than on `cb6e4da`. With one run each, on different machines, we cannot tell whether the code is the reason. Of the 2.3 million commits in those six
periods, 373 failed; they were not examined.

- The first fault came 52 s after the load began, instead of 148 s. Each later plan began 4 s after the preceding repair had ended; on `cb6e4da` the pauses were 37 and 50 s.
- The second audit began 7 minutes after the deletes, on an idle cluster. Copies of the histories were sent to one recorder's machine and checked there during the first audit and the deletes.
- A file written without fsync beside the data was lost in all 91 power losses of a node. In 4 of the 12 power losses of three nodes, the power was again cut node by node.
- The live check, which knows no faults, counted 22 stale locations and 1,251 failed calls of the Go client. The check with the list of faults, which allows for outages and the repair of lost disks, has neither.
- As before, a signal ended the load, and the replicas that left a full disk were not counted.

The history around fault 3 points to the recorder's process rather than to some volumes. Its Go uploads that began from second 117.2 to 118.4 all ended near 118.7, on
any volume, and its Go reads near 118.4. Its HTTP uploads took at most 709 ms, but even its HTTP assigns had a median of 400 ms, while the other recorders' commits stayed under 454 ms.
Two leads, both untested: the TLS handshakes of thousands of new HTTP connections starve that process, and the client's limiter then serves the outage's backlog before any new call.
The run on one machine has no TLS.

## Injecting faults

- **Power loss.** SIGKILL keeps the page cache, and so tests no fsync. Each node got an ext4 file system on a loop device,
  which `EXT4_IOC_SHUTDOWN` stops without a flush. The same file system gives full disks, and `FIFREEZE` gives slow ones.
- **Delay.** The kernel had no netem. nftables forwards the chosen links to a TAP device, and the test writes the frames back late.
- **Clocks.** libfaketime does not reach a static Go binary, and a time namespace does not move the wall clock. `go build
  -overlay` changes one line of `time.Now` instead. That build found nothing, because `smalti dev` has no tokens; real clock
  steps on a secured cluster found bug 7 below.
- **Noise.** On a machine with a load average of 50 to 130, a stall of one second proved nothing. Delays were judged on idle machines.

## Deliberate bugs

| Build | Result of a one-minute run |
|---|---|
| Reads skip the deletion check | 10,138 deleted files reappeared in 517,711 operations. |
| No fsync of file data | After power losses, the audit found a saved file that no replica could serve. |
| No fsync of the write-ahead log | After the first power loss of all nodes, the cluster never became ready again. |
| Unchanged, same faults as the last two | No violation in 36 power losses. |

All three were caught again by the streaming check, in runs of 40 s: 681 deleted files reappeared, the audit found a saved
file that no replica could serve, and a metadata node never became ready.

The second build showed why the audit must demand an answer: the store rightly says 503, not 404, for a file whose copies
are gone, so the history alone shows only slow reads.

## Bugs found

None lost a saved file or repeated an id. Only 14 and 15 returned a deleted file, and they needed a switch that was off by default and is now gone.

| | Symptom | Fault | Cause and fix |
|---|---|---|---|
| 1 | An assign returned a volume's old replicas 1.4 s after its move was acknowledged. | Partial or one-way partition of the assigning node | The node confirmed a majority, but answered from older state. It now waits for pending changes to that volume's replicas. |
| 2 | A metadata node answered nothing for 1.1 to 2.8 s, a second after it had resumed service. | A healed partition | Stale read requests arrived on the old TCP connection, and the log's goroutine scanned for each one. A closed connection now discards its unsent calls. |
| 3 | `/submit` on a healthy node hung for up to 5 s. | One paused or isolated volume server | It forwarded to one replica. It now hedges. |
| 4 | An isolated volume server took 3.3 s to refuse an upload. | Full partition | Its timeouts added up. It now answers within 950 ms. |
| 5 | Two uploads with different content for one id waited 2.4 s. | The third replica paused | The tie waited for a dead connection. A silent replica is now counted out at 750 ms. |
| 6 | The same race, or an upload that raced a delete, waited up to 5.9 s. | The third replica's disk slow | That replica still answered pings. Once any replica refuses the content, a slow one is now counted out too. |
| 7 | Uploads failed with 401 across the cluster, 640 of them through the Go client in 10 s. | One clock wrong by 5 or 10 minutes | Upload tokens had no allowance for skew, and a refusal was final. They now have 5 minutes, and the client and `/submit` try other nodes. |
| 8 | A read through the Go client took 2 s. | A paused server, after the volume had moved | The paused server was the last of the cached locations. The client now refreshes them without waiting for it. |
| 9 | `Upload` returned `ErrSealed`. | An outage as long as the retry timeout | It returned the last attempt's error, and now returns `ErrUnavailable`. |
| 10 | A volume server did not start. | One inverted byte in `disk.json` | The disk's identity had a single copy, and now has two. |
| 11 | A metadata node never became ready. | A restart under 16,000 deletes/s | Catching up took time quadratic in the number of deletes: 217 s for 400,000, now 1.6 s. |
| 12 | Uploads through the Go client took up to 1.8 s, and HTTP uploads 40 ms. | 40,000 uploads/s on a saturated machine | The client now lowers its concurrency limit only when most calls are slow. That was not enough; the limit now [follows throughput](overload.md). |
| 13 | Uploads took up to 2 s, 5 s after the fault began. | Two metadata nodes and a volume server that send 150 to 400 ms late | The healthy nodes stalled for 0.4 s, and then shed uploads as overload. A slow node no longer floods its peers with fetches, and one stall sheds nothing. It did not recur in four such faults; which change cured it is unknown. |
| 14 | The source of a move served a file just after its delete was acknowledged: twice in 26 moves. | None; `read-lease` was on | Its lease outlasted its replica. [The read barrier](read-barrier.md) has the fix. A scripted test failed five times of five before it, and passed four of four after. |
| 15 | During a delete, an upload got 410, and reads that began afterwards got 200 at the other two replicas. | None; `read-lease` was on | The delete is committed before the lease holders know of it, which is in the design. The switch was removed from the product, and is [an experiment](../experiments/read-lease/README.md). |
| 16 | Intact replicas moved away from a server by themselves. | A restart, and a full disk 0.6 s later | A starting server reported each replica as lacking one file until it was compared, and an incomplete replica moves off a full disk. So any restart of a full server began to empty it. Such a replica is now reported as unknown, and stays. |
| 17 | Uploads through the Go client took 1.01 s, nearly all on volumes that shared one server. | A restart of all nodes under peak load | Keys that the restart had voided still reserved their volumes' space for 6 s, so only unused volumes ranked best. They are now [released at once](restart-backlog.md#1-voided-keys-kept-their-space). |
| 18 | The clients sent their backlog to all three replicas. | The same | All calls were late before the hedge delay had adapted. Hedges to nodes that look no better are now [bounded](restart-backlog.md#2-the-backlog-was-sent-three-times). |
| 19 | Commits took up to 3.3 s, and a healthy metadata node's log stalled. | Two metadata nodes that send 540 ms late, while a third has 45% of its CPU stolen | The change feed spent ten tree operations on each tombstone, which saturated the log's goroutine. It now spends them [on each volume of a command](slow-peers.md). |

Bugs 14 and 15 stayed hidden through 800 million operations because every run had used the default settings. Comparing the manual with
the list of checks showed that no switch had been run from outside. The first 30 s with `read-lease` found 14, and the same 30 s
after its fix found 15. With `disable-journal`, `direct-large-files` and `standard-http` together, 22 faults and 32,000 operations
had no violation, which is a small sample.

Two early misses are closed. A volume server's deadline of 950 ms left 50 ms for scheduling, and 9 of 271,000 refusals took 1.002 to
1.082 s. Every deadline now derives from one budget of 700 ms, and the longest of 91,645 refusals in the hour took 947 ms.

After 80% of the data was deleted, the disks held 5.2 to 6.1 times the live bytes, against a goal of 4.5, because a replica's index
had 16 bytes for each granted key. The check allowed for that until the index became sparse, and now does not. The hour ended at 4.0 times.

## False alarms

Each was a mistake in the check. The first three changes were reviewed by someone other than their author.

- A read returned the content of an upload that got 410. A delete was in flight, and the upload had been saved just before it.
  410 says that the id is deleted now, not that the upload had no effect; the HTTP API now says so.
- A read seemed to return the loser of two racing uploads. That was one answer among hundreds of right ones for the file, and
  a range of one byte is equal in both contents one time in 256. Such a range now counts for neither.
- The space limit above.
- A lookup had more than four locations. Each of three replicas can be moving at once.
- A volume's servers all changed between two lookups 65 s apart. Repair with a grace period of 2 s had replaced each.
