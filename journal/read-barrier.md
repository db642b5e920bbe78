# Checking for deletes on every read

## Problem

After a delete is acknowledged, no replica may serve the file, including one that was paused or cut off and has not heard
of it. Such a replica cannot know that from its own state. It must ask, or hold a promise that expires.

## Options

| Option | Outcome |
|---|---|
| Look up each file | Rejected on paper: the metadata tier would carry the read rate. |
| A delete waits for all three replicas | Rejected on paper: one dead server blocks deletes. |
| Ask one other replica; a delete needs two | Rejected on paper: no better batching, and no delete with two replicas down. |
| **A barrier: one `Sync` call for all reads that arrived before it started** | The default. Uses no clock. |
| A lease: a `Sync` covers the next 500 ms, and a delete waits for each replica's acknowledgement or for that time | Built; in [experiments/read-lease](../experiments/read-lease/README.md). |

Measured on one otherwise idle 32-core machine with 5 metadata nodes, the servers and the load generator, in runs of 1.5
to 3 s. CPU is that of all server processes per operation.

| 4 KiB reads over HTTP, 12 servers, 512 connections | Reads/s, three runs | CPU, µs | p50, ms |
|---|---|---|---|
| Barrier | 174,800, 170,900, 171,600 | 98 | 2.8 |
| Lease | 321,200, 332,500, 321,800 | 41 | 1.0 |

The lease is 1.9 times as fast, and is off anyway. It survives `SIGSTOP`, because the monotonic clock keeps running. It does
not survive a paused virtual machine whose clock stops: that server wakes with a valid lease and serves a deleted file. It
also makes a delete wait 550 ms while a replica is unreachable, and lets one read return 404 and a later one 200 while a
delete is in progress.

## A hole found by reasoning

A server that starts lists its volumes at one node, and may then `Sync` at another that lags and does not yet know that the
server has one of them. That node would omit the volume's deletes. The list now carries its log index, and a barrier counts
only if its answer has reached that index.

## What did not make the barrier cheaper

We guessed that its cost was the number of `Sync` calls, and then that it was the wait for the call in flight. Neither held.

| Change, each by itself | 4 KiB reads/s over HTTP | Without it, in the same series of runs |
|---|---|---|
| At most one call per 1 ms | 168,000, 153,400 | 133,200, 157,700 |
| At most one call per 2 ms | 152,400, 157,600 | the same |
| Rest as long as the last call took | 140,400, 133,900 | the same |
| Two calls in flight, the second for 8 or more reads | 176,600, 172,800, 179,700 | 174,800, 170,900, 171,600 |
| Four calls in flight | 179,500, 177,000, 181,400 | the same |

The first three are within the noise of their series of runs, and the last two gain 3% and 4% for more load on the metadata nodes.
Growing each read goroutine's stack in one step, which a profile put at 4.5%, gained 2% through the Go client. None is in
the code.

A read waits for the rest of one call and all of the next, and each call crosses four process boundaries. On a busy machine
that is about 2 ms, so a closed loop of 512 connections is bound by latency. In a profile of the volume servers, a third of
the time was the Go scheduler and its monitor thread putting threads to sleep and waking them; the handler, with its disk
read and checksum, was a quarter.

## Where a call's time goes

Timestamps in the calls, for 64 KiB reads over HTTP at 256 connections, on 24 cores of a shared machine. The range is over 12 servers.

| | µs |
|---|---|
| From the server to its metadata node | 270 to 550 |
| The read round, which is two crossings | 500 to 630 |
| Back to the server's goroutine | 200 to 310 |
| A read's wait: 1.5 calls | 1,500 to 2,100 |
| From the end of the call until the read runs | 160 to 700 |

The median read takes 2,900 µs. The metadata nodes use 3.6 cores for 9,800 calls/s, which is 365 µs and six context switches a call. A
thread waits 75 to 100 µs in the kernel's run queue at each switch, although 23% of the cores are idle: that is the cost of waking
a virtual processor. So we tried to remove wake-ups, and then crossings. Reads/s in runs of 2 s; the series differ by up to 25%.

| Change | With it | Without it, in the same series |
|---|---|---|
| The sender writes a small frame itself, with no writer goroutine | 71,800 / 64,800 | 68,900 / 74,400 |
| That, and a connection's goroutine runs the log's loop if it is free | 73,200 / 61,500 | the same |
| The writer does not yield, and the same loop | 77,700 / 64,200 | the same |
| A scheduler slice of 100 µs for the metadata nodes, so that they preempt | 86,100 / 87,600 | 83,500 / 88,600 |
| The same for the volume servers too | 83,000 / 85,200 | the same |
| `SCHED_FIFO` for the metadata nodes | 59,700 / 63,500 | the same |
| All servers call one node, so that they share its rounds | 78,300 / 76,300 / 74,000 | 82,300 / 78,100 / 79,000 |

None gained more than the noise. The last saves a tenth of the servers' CPU, but one node's failure would then delay every read.

## Asking a majority directly

A server could ask three nodes for the highest slot in which they have accepted a delete of its volumes, and skip `Sync` if its
cursor has passed that. It takes two crossings and no clock. We measured its upper bound by replacing the call with pings, which
check nothing. 64 KiB at 256 connections, on the otherwise idle 32-core machine, in alternating runs of 2 s:

| | Reads/s | Server CPU, µs |
|---|---|---|
| `Sync` | 80,800 / 97,700 / 79,600 | 153 |
| Pings to three nodes | 89,300 / 113,000 / 100,900 | 142 |
| No check (`read-lease`) | 176,200 / 184,100 / 167,900 | 68 |

It was not built. The bound is 10 to 27% above `Sync`, which is far from twice SeaweedFS, and holds only while no file of those volumes is being deleted: after a
delete a read takes six crossings. Every server would send three calls for one, to a tier that 600 servers already load. And
the server would have to repeat the log's check for replaced disks, outside the simulator that tests that check.

What does help is [more connections](read-path.md#more-connections), which share each call.

## At the mixed peak, the barrier is not the cost

With 48 servers, 40,000 uploads/s and as many reads, the servers use about 21 cores whatever is done to the metadata calls.
One undisturbed run each:

| Change | CPU per upload and read, µs | Upload p50, ms |
|---|---|---|
| None | 537 | 24 |
| Read leases | 517 | 24 |
| At most one `Sync` per 4 ms | 502 | 29 |
| One commit call in flight, not four | 516 | 31 |
| At most one commit call per 2 ms | 535 | 25 |

Batches grow until the work fits, so time saved in one place goes to smaller batches elsewhere, and latency is run-queue
delay at each hop. What helped was fewer busy processes: with 4 active volumes instead of 16, upload p50 was 15, 13 and 13
ms against 27 and 23 (and one run at 1,210), and p99 26, 44 and 22 against 84 and 86. One coordinator per volume changed
nothing.

## Leases and moves

The [outside check](outside-check.md), run with `read-lease` on for the first time, saw the source of a finished move serve a deleted file,
0.3 ms after the delete and with no fault. A delete told only the present replicas. Reading the code showed two more cases.

| Case | Fix |
|---|---|
| A former replica still holds a lease | A lookup returns the version of the replica set, and a delete waits until its server has known that version for a lease. |
| A removed replica renews its lease at a node that has not applied the removal | A `Sync` whose round finds such a pending change grants no lease. |
| A new replica is served under a lease from before it was opened, whose invalidations its server ignored | That lease does not count. |

Waiting a whole lease in every volume that has ever lost a replica is simpler, but would slow most deletes of an old cluster permanently.

The same check then found what a lease gives up even with good clocks. While a delete is in flight, one replica has the tombstone and another
still serves the file under its lease, so a client can see it deleted and then present. Telling the replicas before the commit would hide
most such cases, but a replica that the deleting server cannot reach renews its lease before the commit all the same. Only leases that the
metadata nodes track could close that, at the price of deletes that wait inside the log. Neither was built.

The lease began as a switch, `read-lease`, with that limit in the manual. But a switch that gives a known wrong answer does not belong in
the product, and its fixes had spread: two fields in the protocol, a procedure, state in every replica and a second scan in every `Sync`, all paid
for with the lease off. It is now a patch that CI builds and tests. Keeping an interface in the product for it was rejected, since the protocol fields would have stayed.

The removal by itself changes no rate. Alternating runs of 10 s on one machine, whose host was busy during the first pair:

| 4 KiB reads/s | With the switch off | Without the switch |
|---|---|---|
| HTTP | 194,456 / 275,111 / 310,029 | 243,322 / 299,005 / 309,995 |
| Go client | 250,639 / 331,302 / 358,906 | 321,682 / 356,069 / 358,627 |
