# Key prefetch and the choice of volume

## Problem

An assign must not wait for the total order, so a node holds granted keys. Three goals conflict:

- Enough keys to outlast a stalled order: seconds of traffic, 120,000 keys at 40,000 uploads/s.
- A 256 KiB volume holds 64 files of 4 KiB. Prefetched keys must not overfill it or leave its bitmaps sparse.
- Uploads should go to few volumes, so that one fsync and one commit cover many, but must not overload any disk.

## How many keys, and on which volume

| Option | Outcome |
|---|---|
| A fixed range per volume | Rejected on paper. 1,024 keys from each of five nodes overfill a 256 KiB volume 80 times. |
| Only keys that are expected to fit; wait for new volumes otherwise | Rejected on paper. Assigns that are never uploaded would reserve every disk with volumes that never fill. |
| Each node holds a fifth of each volume's free space | Rejected on paper. Idle nodes keep four fifths, so one busy client fills a volume only geometrically. |
| **Prefer keys that fit, and overcommit if they cover less than half of the target** | Chosen. |

A grant carries a key limit: the committed files plus the free bytes divided by the mean file size. Five nodes that race
for a tiny volume therefore get its capacity once in all. Keys above the limit are a reserve, used only when no key below
a limit is held. Unused reserve lies at the end of the key space, where it costs no bitmap word. Volumes are created from
the observed fill rate, never from the assign rate.

The target is 3 s of the node's assign rate, averaged with a time constant of 1 s. The target thus grows three times as
fast as keys are used, and a step from idle to 40,000/s finds no empty pool in `keypool`'s virtual-time test.

Measured with 256 KiB volumes and 10,000 uploads/s of 4 KiB on six real servers, 778 replicas on one of them: median
1.00 times the limit, 99th percentile 1.7 times, largest 7.5 times. No upload failed, and two assigns on the sampled node
waited for a grant. The virtual-time test, which starts with enough volumes, stays at 1.3 times.

## Which volumes are active

All nodes order the writable volumes the same way, and rotate over the first few. The first version took one for each
2,500 files/s, and had three faults, each found under load.

1. **It estimated the cluster's rate as five times the local one.** A Go client sends all its assigns to one node, which
   then activated five times too many volumes. The rate now comes from applied commits, which all nodes see.
2. **It kept active volumes on distinct servers, but not on distinct hosts.** With 30 servers on each of 20 four-core
   hosts at 40,000 uploads/s and as many reads, five hosts were at 99% or more while another was 94% idle. With the set
   spread by host first, the 99.9th percentile of an undisturbed second was 40 to 180 ms instead of 110 to 330 ms. That is
   one run each, with other commits between them.
3. **When saturated, it filled the set with overlapping copysets.** 12 single-server hosts gave 118,000 uploads/s where 3
   gave 76,000: one host was at 83% and another idle. A closed loop runs at the pace of its busiest disk, so the set is now
   the one with the most volumes per unit of load on that disk, from one to three volumes each.

### How many

The load in both columns is 40,000 uploads/s with as many reads.

| Active volumes | 48 servers on one 32-core machine, three runs | 600 servers on 20 four-core hosts, one run with faults |
|---|---|---|
| 16 | upload p50 23, 27 and 1,210 ms; p99 84, 86 and 1,330 ms | p50 31-44 ms, p99 76-103 ms |
| 4 | p50 13, 13 and 15 ms; p99 22, 26 and 44 ms | p50 42-104 ms, p99 1,050-2,450 ms |

Neither number is right for both. Servers on one machine share its cores, so more volumes only make batches smaller;
separate hosts add cores. The rule is now one volume for each 10,000 files/s or 64 MiB/s, and up to four times as many
while no host gets more than three active replicas. The lower right cell also contains the bug of the next section, so it
overstates the cost of four volumes by an unknown amount; its seconds before any fault had p50 26-51 ms.

Below 500 files/s few uploads would share an fsync anyway, so they are spread over 16 volumes. That keeps a handful of
videos off a single pair of copysets. Rotating the set by the clock was considered and not built: under load it wakes more
servers for the same reads, and a burst of assigns falls within one step.

## Volumes that never filled

After two metadata nodes were restarted under load, latency on separate machines climbed to 10 s, 41,735 uploads failed,
and the cluster did not recover. The first guess was the partition that began in the same second. Per-host counters showed
all writes on three hosts, and a series of assigns showed why.

The keys that the ended processes had held still counted as outstanding. Their volumes reached the key limit without
filling, so they got no more keys and were never drained, yet they kept their positions in the active set. Uploads fell
through to the next volumes in id order, which had all been created on the first three hosts to register. Deletes and ids
that clients abandon have the same effect, more slowly.

Two changes fixed it: a volume for which a node can get no fitting key gives up its position, and after 6 s without a grant
a volume's uncommitted keys count as abandoned. The same run then kept every host between 23% and 73%, with a longest
upload of 218 ms.

What remains: volumes that fill within a few prefetch periods are prefetched whole, and the load follows the keys instead
of the chosen set. With 256 MiB volumes that filled in about 3 s, 12 hosts were loaded between 6% and 71%. With volumes
that did not fill, those in use were between 59% and 72%. A 30 GiB volume takes minutes.

## A wrong answer

The history checker found an assign that started after a move was acknowledged and returned the old replicas. Its node
reached a majority but had not applied the move, and the assign used the read round only as proof of that majority. An
assign now looks for its volume among the round's conflicts, like a lookup. Only changes of a replica set have conflict
keys, so uploads still never wait for a routine drain or seal.

## Slow hosts

An even rotation sends a slow host as much as a fast one, so a closed loop queues all its uploads there.

| Signal | Outcome |
|---|---|
| Latency or load in heartbeats | Not built. It needs a protocol change, and arrives too late for a queue that forms in 50 ms. |
| Weights of 1 / latency, smoothed | Rejected on paper. The queue integrates the error, and with the smoothing's lag the loop would oscillate. |
| **Fewer uncommitted ids, of two volumes** | Chosen. The pool looks up one in 64 of its own ids in the replicated state. |

Two choices rather than the minimum keep a volume under twice its even share, which bounds the burst that a newly active
volume gets when clients upload long after their assign. In virtual time, with one of four volumes at half speed, the loop
reaches over 90% of the total capacity, where an even spread allows 57%. [separate-machines.md](separate-machines.md) has
the gain on real hosts.

## Which replica coordinates

One replica of each active volume coordinated all its uploads, unless the cluster was saturated. With four volumes on 12 hosts, four hosts served all HTTPS requests. The backlog is
now kept for each replica, and an assign takes the smallest. At 40,000 uploads/s the 12 hosts were then 56 to 71% busy. In virtual time, a paused coordinator gets under a fifth of an even share.

CPU use as the signal was rejected on paper: every loop batches, so a server uses whatever CPU is free. On one host, three coordinators for each volume cost the volume servers
128 / 159 / 133 µs for an upload against 130 / 111 / 120 with one (a busy machine).

## An empty pool under a large step

49,152 callers that started at once on a new cluster got 12 ids a second. The target followed the keys that were taken, so
it grew threefold per grant at best; the waiters made each grant take 0.7 s, and timed out. The target now includes the
keys that assigns are waiting for. The later run, at 340,000 ids/s, also started its callers over 8 s, so it does not show
this change's own gain. The virtual-time test does: one grant serves 20,480 waiters instead of 7,136.

## Assigns that name a rack

Filtering the one pool would leave a rack with the keys of one or two volumes, a fraction of a second if all assigns name
it. Each requested rack has a pool of its own instead, which is the same code over fewer volumes, and ends after an idle
minute. Keeping a writable volume in every rack at all times was rejected: with one server in each rack, it removes the
slack that varies copysets. The scheduler does so only for racks that have a pool.

## An idle node had no keys for a failover

The target followed a node's own assign rate, so an idle node held 1,024 keys: 25 ms of the peak. A Go client sends all its
assigns to one node, and moves when that node fails or is slow, which is when grants stall. The outside check showed assigns
of up to 814 ms on healthy nodes, and `assign_waits_total` grew. The virtual-time test had spread its assigns over all nodes,
and so never saw it; with one busy node, 9,440 of 12,000 assigns found no key after the move.

| Reserve on each node | Outcome in virtual time |
|---|---|
| 500 ms of the cluster's commit rate | No miss after the move. But idle nodes took all keys of 64-file volumes, and the busy one missed in 2 runs of 12. |
| **That, up to 5% of the writable volumes' free space** | No miss in either test, in 32 runs. |

The same work explained a test that failed in about one run of ten. The first pool to count a volume's keys as abandoned got a
grant, and that grant reset the delay of the other four. The volume then got 776 to 2,956 of its files; it now gets 3,166 to 3,185.

## The Go client's assigns did not slow down

Two series on different machines had given 3.4 and 1.9 million assigns a second, and we suspected the slices that each batch now allocates. Alternating on
24 cores of one machine, `3cd30e1` gave 1,651,000 and 1,658,000, and the later code 1,652,000 and 1,692,000.
