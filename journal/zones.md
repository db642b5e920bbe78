# Zones, and uploads in the outage of a rack or zone

## Problem

With 12 racks in three unlabelled zones, the loss of one made 12% of the files unreadable. Naming zones as racks prevented that, but then copied a lost zone after five minutes.
Five further faults of rack outages appeared on real processes. Each figure after the change is from one run, at a load average near 110 on 32 cores.

| Scenario | Before | After | Change |
|---|---|---|---|
| One of four racks returns, at 72% full | 101 of 101 uploads fail | 0 of 100 | Automatic rebalancing |
| Racks of 6, 6, 6 and 1 servers lose a large one | All assigns use one server; 380 of 1,000 files keep two copies | None do | The failure domain follows capacity |
| A rack reaches the metadata but no peer | 18% of direct uploads fail | 0 of 575 | Pings between peers |
| One of three racks is down | Writable volumes on 24 of 96 disks | On 84 | Volumes with two reachable replicas cover the disks |
| The same, with 2,400 disks | Assigns use 310 of 860 volumes | 686 of 1,000 | Those volumes rank as healthy if they add more disks |

## Decisions

**A lost zone is dead but not repaired.** Its servers become dead as usual, so seals proceed and new volumes get three copies. Only the start of a repair is withheld. That outlasts the outage
by one grace period, or the return of half of the servers would start the copy of the rest.

**One limit for all moves of working replicas.** Labelling, the return from an outage, rebalancing and [copysets](copysets.md) share it. The sweep over all volumes finds them.
Running the operator's rebalance all the time was rejected, because it reads every volume of every overfull disk each second, also when none can move.

**Pings, not failed uploads, are the evidence.** Once assigns avoid a server, no upload would show that it is still cut off. Heartbeats carry the silent peers, and each metadata node excludes one end of each cut path.

## Wrong guesses

- The pings first used the connection of uploads. A ping to a stopped peer started its silence timeout, which then failed an upload just after the peer's restart. They now have their own.
- A large repair first left a tenth of each disk. In the first scenario, uploads used that up, and 71 of 276 got 507 late in the outage. It now leaves a fifth; the table is from before that change and the next.
  A fixed limit was rejected, since a cluster above it would never repair a disk.
- A domain first counted as too small when its level had lost half of its usable fraction. That gave up a rack in which one of three servers still worked. The limit is now two thirds.

## Result

`make test-zones`, one run with 60 servers in 12 racks: each zone in turn was cut off, killed with two metadata nodes, and left down for three grace periods. None of 28,570 scenarios through a gateway failed;
each uploads and reads, and a tenth delete. No byte was copied in an outage, no older volume moved, and the 12 volumes of each outage were in three zones 63 to 65 s after the return.
