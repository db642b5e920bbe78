# Two slow peers and a starved log

## Problem

[The run on separate machines at `cb6e4da`](outside-check.md#separate-machines-on-cb6e4da) had commits of up to 3.3 s while two metadata nodes and a volume
server sent 540 ms late. The other three were the only fast majority, and their hosts stole 45, 30 and 5% of their CPU. The goroutine of one's log
was busy for 821 ms in a single turn. Bug 13 had the same symptom, and its cause was never established.

## Reproduction

One machine, 40,000 uploads and deletes a second, and the same one-way delay for 5 s, three times in a run. SIGSTOP and SIGCONT starved two of the
three other metadata nodes: each ran for 3 ms between stops. The cells are the longest upload through the Go client in each of the three faults, in ms. Each is from one run, not alternated.

| Stops of the two nodes | `0290906` | `cb6e4da` | `625d464` |
|---|---|---|---|
| 3 and 1.7 ms | | 50 / 76 / 68 | |
| 11 and 6 ms | | 224 / 635 / 185 | 139 / 129 / 145 |
| 22 and 13 ms | 6,765 / 2,433 / 3,603 | 5,396 / 3,947 / 4,006 | 304 / 431 / 300 |

The collapses had the same warnings, with turns of 0.3 to 1.9 s. So the changes for [a restart's backlog](restart-backlog.md) did not cause it. This machine
needed far more starvation than the steal on the separate ones, which also had TLS and tunnels; that both are the same failure is inferred from the symptoms.

## Cause

With little starvation the log's goroutine took 0.3 of a core, and a quarter to a third of that went to adding tombstones to the change feed; with stops of 11 ms it was 40 to 60%. Each tombstone was an element of five B-trees: the
queues of its three servers, and the two orders of the unsettled set. It was later removed from each. At 40,000 deletes a second that is 400,000 tree operations, and more
for every delete that a hedge has committed twice. Once a member of the only fast majority is saturated, calls are late, more of them are hedged, and it has more to apply.

## Fix

An element now holds all the keys that one command deletes in one volume. With stops of 11 ms, the goroutine's CPU time in 4 s fell from 0.75 / 0.77 / 0.77 s to 0.33 / 0.39 / 0.34.
`TestDeleteAddsOneElementForEachVolume` is the regression test. Deletes that are spread over as many volumes as they have keys gain nothing, and
a server that is away keeps a third as many of those before it must reload its state, since the memory limit is unchanged.

The first version told the deletes of one slot apart by a counter. A second model pointed out that the log may repeat a command, which then took its space twice, and that the limit of 48 MiB
no longer held. The keys themselves now order the elements, and an element's own size counts toward the limit.

## Old against new

Alternately on an idle 32-core machine, three runs each. No request failed.

| | `0290906` | `3296730` |
|---|---|---|
| `^peak-faults` on disk: upload p99.9 from a kill, ms | 25 / 22 / 15 | 22 / 20 / 15 |
| ... from the heal, which meets the disk's slow phase | 36 / 295 / 201 | 27 / 165 / 17 |
| ... in memory, with no fault | 55 / 16 / 11 | 17 / 16 / 13 |
| ... in memory, from a kill | 17 / 8 / 7 | 7 / 7 / 6 |
| 40,000 HTTP uploads/s for 10 s: p99, ms | 27 / 21 / 20 | 24 / 19 / 21 |
| Deletes a second over HTTP | 143,002 / 151,125 / 159,484 | 165,494 / 180,232 / 172,238 |

Deletes through the Go client seemed to regress: p99.9 was 168 to 714 ms in seven runs, against 35 to 95. But the new code had used up the benchmark's 400,000 files, and
the generator's workers then spin. With 800,000, on another machine, this fix alone:

| | `cb6e4da` | `3296730` |
|---|---|---|
| Deletes a second | 124,150 / 151,464 / 162,874 | 177,692 / 220,053 / 226,238 |
| p99.9, ms | 44 / 71 / 78 | 44 / 34 / 29 |
| Server CPU, µs | 113 / 98 / 95 | 85 / 78 / 77 |

## Wrong guesses, and what is left

- We expected a flood of fetches, or `Sync` replies that grow while the total order is stalled. Neither was prominent in the profiles before a collapse.
- During a collapse, growing a send queue took 30% of the goroutine, presumably the queues to the two slow peers. A node repeats a fetch every 10 ms, whatever the round trip. That
  would explain why dead peers did no harm under the same steal. It was not changed.
- The repeat on separate machines passed this fault, but its hosts stole under 10%, so only the reproduction above supports the fix.
- The fix halves the work, and does not remove the feedback: enough starvation would still saturate the log.
