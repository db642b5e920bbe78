# Splitting the volume server's replica package

## Problem

`replica` had 7,300 lines and three unit test files. `Replica` had over 50 fields. A key's state was eight bitmaps, three maps and three booleans, of which
`CheckVote`, `GetUploadMode` and the read path each decoded a different subset. Every call that erases had conditions of its own.
Erasure coding, expiry and reads without the metadata all need to change those rules.

## Result

| Package | Has | Goroutines |
|---|---|---|
| `copystate` | `Table`: a phase, `Apply(event)` and `Classify(key)` | None |
| `retention` | `CanErase(evidence)` | None |
| `replica` | Placement, disks, marks, confirmation, evidence for a rebuild | Joined by `Manager.Run` |
| `read`, `repair`, `deletion` | What their names say | A tracker each, joined by `Wait` |
| `reclaim` | Retired replicas, orphaned stores, quarantined copies, abandoned uploads | Disk workers, joined by `Manager.Run` |

The tests of `copystate` apply every event to each of the 1,344 reachable states of a key. Those of `retention` try all 32,768 combinations of facts.
The linter refuses an erasing call of `storage` outside seven listed files. The package comment of `replica` has the lock order.

## Options

- **Interfaces for what each package needs of a replica.** `read` alone uses about 25 methods, so the interface would have repeated the type. The packages import `replica` instead.
  The two calls in the other direction are registered functions: a repair request, and a disk's workers.
- **One enum for a key.** A deleted key must stay verified for the downloads in progress, and an acknowledged one need not be verified. So `Class` is an enum and two independent facts.
- **Evidence as bitmaps only.** A delete would allocate a bitmap as long as its key. `Evidence.Keys` is a list.

`CanErase` checks that the evidence is complete, not that it is true. For a comparison or a quarantine, the caller sets a field once that step has succeeded.

## Showing that nothing changed

The simulator digests every answer and fault with its time. The first comparison of the old and the new code differed in every seed, from the first instant.

1. All randomness comes from one stream, and each new map draws from it. For the comparison, the runtime gave maps a constant instead.
2. Maintenance was first keyed by a struct of four pointers, which the deterministic runtime would hash by their addresses. That was a wrong guess for this difference, but it is keyed by the replica's pointer again.
3. The cause that remained was `prometheus.WrapRegistererWithPrefix`, which starts one more goroutine for each metric. A log of every draw found it.

With both sides registering their metrics alike, the traces were equal:

| Step | Seeds of three rounds with equal traces |
|---|---|
| Moving the code, with one shared tracker | 24 of 24 |
| `retention` and `copystate` | 24 of 24 |

Giving each package its own goroutines changes their order, so that step has only the ordinary tests.

One decision did change, in none of those seeds: a replica writes a tombstone to its store only if it has recorded the delete itself. Before, maintenance could write one to a replica that had just been closed.
