# The backlog after a restart of all nodes

## Problem

An hour of random faults on `0290906` failed at minute 57: 27 uploads that began just after a `kill all` had ended took 1.00 to 1.01 s
([the run](outside-check.md#late-uploads-after-a-restart-of-all-nodes)). The two longest commits on separate machines followed such outages too.

An outage leaves 20,000 uploads in the clients, and 40,000 more arrive each second. The steady load already takes 25 of the 32 cores, so the
backlog drains only as fast as the spare capacity allows, and any waste lengthens every queue. Three kinds of waste were found.

## Method

A copy of `TestRandomFaults` repeated `kill all` with outages of 2.5 s, 3 s apart, under the hour's load. Some runs first used volumes of 1 MiB, to get
hundreds of them quickly. From each history came the longest upload that began after the outage had ended, and the busiest server's share
of the uploads; with three replicas on six servers, 50% is even. Temporary counters in `CallHedged` gave the attempts, and `perf` the CPU.

## 1. Voided keys kept their space

In the failed hour, `volume-1` had a replica of every volume from 2813 to 2819, which took nearly all uploads. Their keys began at 0, so
none of them had been in use before the outage. The volumes that had been in use, and that covered all six servers, got almost nothing.

A pool treats each granted key as a file that will arrive, and ranks a volume lower once its grants would fill it. Keys count as abandoned
only after 6 s without a grant. But a server's restart raises the key floor of its volumes, and every pool discards its keys below it. So
for 6 s those volumes looked full of files that could never come, and only volumes with no earlier grant had the best rank. The active
volumes are spread only within the best rank.

The floor is replicated state, so the keys below it now count as abandoned at once. `TestRestartOfAllServersKeepsTheLoadSpread` put all
8,000 files on one volume before the change. The restart of one server demoted its volumes in the same way, which fits the late uploads of an
earlier failed run, 0.6 s after such a restart. A volume of 30 GiB has room for far more than the outstanding keys, except when it is nearly full.

The busiest server's share was 50 to 94% in 7 restarts before, and 54 to 63% in 8 after.

## 2. The backlog was sent three times

With an even spread, one restart still had an upload of 616 ms. The clients' first, second and third attempts in the 200 ms in which the servers returned:

| | First | Second | Third |
|---|---|---|---|
| Before | 19,985 | 19,897 | 12,381 |
| After | 20,077 | 1,195 | 36 |

The hedge delay adapts to latency, but only from calls that have ended. The whole backlog starts with the delay of an idle cluster, 30 ms, and is late
at once. Each duplicate of an upload is replicated and committed again. Reads and deletes were duplicated by a quarter to a half for the next half second.

| Option | Verdict |
|---|---|
| Do not hedge while the node answers other calls | Rejected on paper: a node that is slow but steady would never be avoided, and the first wave has no answers yet. |
| Read the delay again when the timer fires | Rejected on paper: the first wave has no samples. |
| A fixed share of calls may hedge, as in gRPC's throttling | Rejected on paper: a paused server needs all its calls hedged at once. |
| At most 128 hedged calls, unless another replica has answered since this one did; 250 ms at most | Chosen. |

A hedge helps only if another node is faster. The 128 find that out, and one answer from a working node releases all the rest. If every node is slow,
the 128 stay in progress and nothing else is duplicated. The cost: a node that is slow but still answers keeps its calls in progress, beyond
those 128, for up to 250 ms. New calls avoid it as soon as one hedge wins. A backlog that stays unanswered for 250 ms is still hedged whole, which one restart in six showed.

## 3. Handlers grew their stacks frame by frame

`runtime.newstack` was 10.5% of a volume server's CPU. Each read and delete starts a goroutine, whose stack overflows deep in the storage
layer, where copying it means adjusting every frame. `async.StartHandler` overflows it once at the start, with nothing on it. After that,
`newstack` was not among the 130 largest entries of the profile. A pool of goroutines would do the same with a shared lock and a dependency, and was not tried.

## Old against new

`0290906` and `cb6e4da` ran alternately, three times each, through the Go client on one idle 32-core machine. The vCPUs waited for their host
for 3, 1 and 0.3% of their CPU time in the three rounds. No answer was wrong, and only `^overload` had failed requests.

| | `0290906` | `cb6e4da` |
|---|---|---|
| `^peak-faults` in memory: upload p50, ms | 3.2 / 3.0 / 2.6 | 3.3 / 3.3 / 2.7 |
| ... p99 | 10.8 / 6.8 / 5.7 | 8.1 / 7.7 / 5.8 |
| ... p99.9 in 3 s with no fault | 16 / 18 / 16 | 21 / 25 / 18 |
| ... from a pause | 10 / 10 / 7 | 10 / 10 / 8 |
| ... from a kill | 8 / 8 / 14 | 10 / 20 / 8 |
| ... from the restart | 8 / 10 / 7 | 11 / 10 / 14 |
| ... from a partition | 21 / 15 / 24 | 19 / 11 / 7 |
| ... from the heal | 61 / 9 / 8 | 10 / 16 / 9 |
| ... longest time with no upload saved, ms | 13 / 9 / 6 | 6 / 6 / 11 |
| Reads of 4 KiB a second, for 10 s | 300,547 / 314,486 / 368,405 | 330,177 / 355,245 / 379,140 |
| ... p99, ms | 20.4 / 21.2 / 18.2 | 16.6 / 16.2 / 14.8 |
| ... server CPU, µs | 40.4 / 40.0 / 34.3 | 38.0 / 36.5 / 34.3 |
| Deletes a second, for 2 s (the supply of files caps them at 199,500) | 165,084 / 175,683 / 191,625 | 156,852 / 198,634 / 198,838 |
| ... server CPU, µs | 106 / 101 / 90 | 100 / 85 / 86 |
| Uploads of 4 KiB a second, for 8 s | 120,508 / 127,470 / 149,198 | 129,461 / 161,061 / 133,642 |
| ... server CPU, µs | 78 / 79 / 73 | 79 / 78 / 67 |
| `^overload`, uploads saved a second, for 8 s | 103,966 / 121,520 / 120,652 | 115,959 / 119,102 / 123,151 |
| ... server CPU for a saved upload, µs | 102 / 91 / 77 | 90 / 80 / 78 |

The bound on hedges did not raise the tail after a pause or a partition, and no rate fell. Two medians improved beyond the old range: the p99 of reads, by 21%, and the CPU of
a delete, by 15%. Reads were 3 to 13% faster in each pair, which is within the drift between rounds. The upload rates depend on when the disk slowed; in the run with 161,061/s it did not.

Two medians are worse than the old range. The p99.9 of the first 3 s, with no fault, is 2 to 7 ms higher in each pair; at `0290906` another machine gave 15 to 18 ms there.
The upload p50 is 0.1 to 0.3 ms higher. Neither was investigated. The series measures the three changes together.

The gains of the three changes were not separated further. In single runs of the repeated restarts, the longest upload was 52 to 602 ms in 18 restarts on `0290906`, 35 to 616 ms in 11
with the first and third change, and 64 to 230 ms in 6 with all three. The runs differed in their volume sizes, and none reproduced a full second.

An hour on `cb6e4da` with the failing seed was stopped after 53 minutes, with no violation and no commit over 723 ms, because [another bug](slow-peers.md) needed the machine.

## Wrong guesses

- **`takeRun` falls back to the first source.** It does so for one run of at most 64 ids, after which the exhausted source is gone.
- **Servers with many replicas start slowly, and compare them all.** The server with the most replicas, 1,863, registered among the first. Comparisons are
  limited to 200 a second. The two late servers were 0.5 and 0.7 s behind, about the hedge delay of `ListVolumes`, while one metadata node was still
  catching up. That delay is within the outage, and was left.
- **The limiter or the retry backoff held the uploads.** The limiter did hold them for half of their second, but only because the servers took 0.5 s for those ahead.
- **More volumes alone would reproduce it.** 24 restarts with volumes of 1 MiB had no commit over 340 ms, probably because the scheduler then keeps dozens of spare volumes with no grant.
