# Scheduling without a coordinator

## Problem

Something has to create volumes, replace replicas and grant compactions. An elected scheduler would bring back the pause
that the log was built to remove, and with volumes that fill hundreds of times a second, a pause in creation stops uploads.

## Decision

All five nodes run the same rules on their own state, 50 ms apart. The rules read state, never events; events only say
which volumes to look at, and a slow sweep covers the rest. A lease in the log was the alternative. It needs a timeout,
and the commands would have to be safe under races anyway, so it was not built.

## What failed

**A compare-and-swap per volume is not enough.** Creation was guarded by the volume counter from the start, but moves only
by the volume's epoch. In a test in which five planners run at the same instant, they picked different volumes for the
same emptiest disk. No epoch conflicted, the disk was overfilled, and the next round moved the volumes back: a rebalance
that needs 60 moves had made 195 to 307 after ten seconds and was not converging, in about a third of the runs. Moves
now also compare a cluster-wide count of started moves, and 40 of 40 runs end near 60.

**A dry run that moved one replica per volume** predicted 40 moves where 60 were needed, when three servers became six.
The planner now continues from the volume as it will be after each move.

**Trusting the last report.** A move removed its source when the target's report showed no missing file. That report may
predate a restart with a rolled-back disk. Only a report from the server's current registration counts now.

**Compacting new volumes.** 150,000 uploads to 300 KiB volumes, with no delete, made one node start 53 compactions. A
nearly empty replica passes the threshold with a few discarded records. Under 1 MiB of garbage now waits for the end of
uploads.

## Choices

**Copy first, seal later.** The obvious order of a repair is seal, then add a replica. Sealing at once fails the uploads of
ids that are already assigned, and a routine seal leaves a wiped disk unrepaired for a minute. So a replica is added while
the volume drains. Its key floor is the key limit, which keeps it out of the two-of-three vote on contents.

**Pool size.** The pool grows by the number of volumes drained in the last two seconds, which needs no estimate of file
sizes. At 10,000 uploads a second to 300 KiB volumes, about 130 volumes filled per second. No upload failed, 90% of the
volumes were at most 301 KiB, 99% at most 358 KiB, and the largest reached 2.4 MiB.

## A wrong diagnosis

In the first full-size run, a quarter of the simulated servers never became current while the nodes sat idle. It looked
like a congestion collapse of hedged heartbeats. The cause was in the test: it drew a new process id for each retry of a
registration, so a late duplicate superseded the one that the server had kept. The old heartbeat queue completed the same
run once that was fixed.

## Gaps found by reading, and by other tests

Each has a test in `internal/scheduler`.

**One of exactly three racks dies.** The first rule was that an outage never weakens placement, which left every volume
with two copies until an operator drained the rack. The options:

| Option | Outcome |
|---|---|
| Wait for the operator | Rejected. With 200 servers in each remaining rack, two dead disks then lose data, for as long as nobody acts. |
| Restore every third copy in the other two racks | Rejected. That needs half as much space again, and moves have priority over uploads, so a cluster that is two thirds full would refuse all uploads. |
| **The same, on disks up to 80% full** | Chosen. The existing rule for misplaced replicas moves the copies back. |

The nodes can disagree on whether the rack is dead, because a restart resets a node's grace period. A node that only sees
it as unreachable finds the new copies misplaced, but has no target for them and rolls nothing back, so nothing oscillates.

**Reservations of volumes without a quorum.** Three servers whose free space was all reserved by writable volumes, plus two
new ones, refused uploads when two old ones failed: the survivor had space, but none unreserved. Draining those volumes
would release it, but in a partition every volume looks like that. New volumes now overcommit that space, as moves do, and
a disk that really fills drains its volumes.

**A replica that lacks files, on a full disk,** could neither catch up nor move. It now moves, but only after the seal,
when it cannot be merely lagging, and only if another replica is complete, or the move could never end.

**Overlapping copysets.** Idle hosts were attributed to the slack of an eighth of the disks, but those hosts did have writable
volumes. Servers that register one by one each get a volume with two earlier servers, and assigns use a set of disjoint
volumes, which then covered 9 of 12 hosts. The scheduler now counts a disk as idle unless it is in that set. The slack
stays: without it copysets never change, and a dead server's replicas would have only two sources.
[separate-machines.md](separate-machines.md) has the gain.

## Later findings

**A rebalance took too much off one server** in 2 of 1,000 runs of its test: 16 volumes were left where 20 were due. The planner reads the disks' usage and then the
running moves. A move that another node ended in between was in the first and not in the second, so its source looked as full as before. The compare-and-swap
covers only moves that start. Counting ended moves in it would change the state machine, which 0.1.0 shares, so the planner reads again instead.
That still failed once in 2,665 runs, because a burst of removals can outlast four attempts. Such a round now plans no rebalance.

**900 writable volumes instead of 20,** after a few restarts of all metadata nodes. Every drain counted as demand for spare volumes: those of the restart itself, and
those that a node replayed from its log. A spare stays writable until it is full, so each restart drained more and created more. Demand is now only the volumes
that uploads have filled, while the node was known to be current.

**A rack that returned on empty disks** was once not repaired in 3 minutes. Its servers had new ids, and the last heartbeats of the old ones listed only
missing disks. That is the rule for a shared fault, which waits for the grace period. The exception for a server whose address is taken was added half an hour after
the new ids, and the failure probably fell in between. Without that exception, the new test fails in the same way.
