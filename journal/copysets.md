# Volumes share a bounded number of server triples

## Problem

Nearly every volume had three servers of its own, a *copyset*. With 600 servers and 300,000 volumes, six servers that are lost at once erased some volume with a
probability of about 15%. That probability is at most 20 times the copysets in use, divided by all triples of servers. So 0.2% allows 3,580.
With unequal volume sizes the opposite happened: three disks tied on utilization forever, and a lost disk had two sources.

## Options

| Option | Six lost servers | Repair of a disk | Basis |
|---|---|---|---|
| Emptiest disks, equal sizes | 15% | 50 min | A separate model |
| The same, unequal sizes | 0.13% | 336 min | That model |
| Eight triples per server, repair anywhere | 0.09%, and 1% after a year | 50 min | That model |
| Each server in four groups of six, repair inside the groups | 0.18% | 48 min; about 10 hours for a server | Arithmetic; not built |
| Triples from a hash of the topology | | | Not built: a replaced server would change the triples of others |
| **Prefer the triples in use** | Below | Below | The planner |

The chosen design stores nothing. Each node counts the volumes of each triple as it applies the log. A server below its budget, which is eight at the mean capacity,
forms new triples; any other uses its largest ones. It is a preference, so no upload or repair waits for it. A repair that must add a triple then prefers that one, so a lost disk adds
up to about eight instead of 125. Background moves return such volumes to the larger triple, which also fills the replacement disk. A random 2% on each utilization breaks the ties.

## Results

`make test-durability`: 600 servers with 12 disks of 6 TB, 30 racks, three zones, 300,000 volumes, one seed. Each half year loses 72 disks and 6 servers, and adds 30,000 volumes,
with background moves withheld. Then 60 servers join, and the moves run. Copies are modeled: 32 MiB/s into a disk, and 90 MiB/s out of one.

| Equal / unequal sizes | Triples | Six lost servers | Slowest disk | Slowest server |
|---|---|---|---|---|
| Start | 1,601 / 1,601 | 0.089% / 0.089% | | |
| Six months, before the moves | 2,758 / 2,732 | 0.154% / 0.153% | 34 / 34 min | 128 / 100 min |
| After them, 660 servers | 3,280 / 3,340 | 0.138% / 0.140% | | |
| A year, before the moves | 4,472 / 4,706 | 0.188% / 0.197% | 44 / 38 min | 142 / 110 min |
| After them, 720 servers | 5,045 / 5,151 | 0.163% / 0.166% | | |

## Costs and limits

- A loss is rarer but larger: about 190 volumes at the start, instead of one.
- A lost server has about 16 source servers, so its repair takes two hours.
- The margin is thin, and triples per server grow from 8 to 21 in that year. A new server may add twice its budget, since its first triples have no old volumes to take. A second year was not run.
- Each growth step moved 128,000 to 156,000 replicas.
- Volumes of earlier releases keep their triples.

## Planning time

`TestPlanningTimeOfAFullSite`: 2,000 servers, 24,000 disks and 3 million volumes. Each column is one run on a shared machine, at load averages near 70 and 40, so part of the difference is the load.
A round plans up to 4,096 volumes, and the routine sweep 256.

| Step | First version | Now |
|---|---|---|
| Idle round | 65 ms | 51 ms |
| 512 creations | 2.9 s | 0.5 s |
| The same, without a zone | 9.3 s | 3.4 s |
| 4,096 sealed volumes of unevenly filled disks, none of which can move | 3.1 s | 0.7 s |
| 4,096 volumes without a zone | 62 ms | 67 ms |
| 3,927 repairs for a lost rack | 6.9 s | 3.6 s |
| Rebuild of the index, at a start | 4.5 s | 4.8 s |

Each placement scans all disks, and the profile showed cache misses, since the disks were shuffled pointers. They are now contiguous. Rebalancing tested every underfilled disk for every replica;
it now tests those that complete a copyset, and those of empty servers. The rounds of several seconds remain: they delay the next creations, while the writable volumes take uploads.

## A background move undid an operator's move

`make test-faults` reported two stale locations in three minutes. Each lookup came 2 to 4 s after an acknowledged `admin move`: one lacked the target, and one had the source again. Neither answer was stale.
The operator's move had added a copyset, and a consolidating move emptied it at once. The simulator's clusters never have the 16 volumes in one copyset that this needs.

| Option | Why not |
|---|---|
| Teach the checker about background moves | An operator's command would still be undone within seconds, with no message |
| A delay after each move | It is undone later, and the time would have to be in the log |
| **One bit in the replica that the operator's move adds** | Chosen. Such a volume is left out of consolidation and automatic filling. A repair or `admin rebalance` that replaces the replica ends that |

Release 0.3.0 would drop the bit, so both kinds of move wait for the finalize.
