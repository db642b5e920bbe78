# Proxy skips

## Problem

One ordered command took 1.87 ms, against etcd's 1.36 and 1.08 for a commutative one ([log-speed.md](log-speed.md)). Its Accept made
four lanes skip, and each skip was a Paxos round of its own: four hops and two fsyncs in sequence, 60 messages and 10 fsyncs
in all. A lone upload paid for the same skips, 5 ms later.

## Options

| Option | Path | Verdict |
|---|---|---|
| Learn a skip from its owner alone, as Mencius does | 2 hops, 1 fsync | Unsafe: an owner that loses its disk can put a batch in the slot |
| Hold each write until the skips have arrived | 4 hops, 1 fsync | Measured: 1.56 to 1.79 ms |
| That, and send the skips' votes to the waiting node too | 3 hops, 1 fsync | Not built: 28 messages, and a wait for the slowest of 16 |
| Idle lanes skip ahead of the frontier | 2 hops, 1 fsync | Not built: it helps only a client that stays at one node, as the benchmark's does |
| The proposer asks for the no-ops itself | 2 hops, 1 fsync | Chosen: 16 messages and 5 fsyncs, at whichever node |

Two nodes then propose for one slot without a Prepare between them, which Paxos forbids within one ballot. The proxy therefore uses
the ballot just below the leader's: the leader's process id minus one, so the disk format is unchanged. The leader's consent replaces the
Prepare of that ballot toward the leader, and a flag in the leader's commits replaces it toward lower ballots.

## Traps

Each has a scripted test, and a deliberate bug in `make simulate-mutations`.

- **One ballot, in which a batch beats a no-op.** Prepare would be right, but a commit would not: an acceptor that missed the
  batch would learn the proxy's no-op.
- **Slots that a takeover is recovering.** The proxy's ballot is above that of a batch which was chosen earlier and is not yet
  proposed again. Hence the flag.
- **A commit covers the whole prefix.** The proxy may know the lower slots from a fetch, where another ballot's value won. It may
  extend only a commit of the leader's own ballot. Seeds do not find this one, and the two-slot model with a proxy was stopped at
  8 GB, so the scripted test is its only check.

Two existing tests with one cut link found what reasoning had missed: the skips had also carried news.

- The leader at the far end of the cut no longer heard of the frontier, and was revoked. A node now asks the leader of a lane that
  has blocked it for T/3.
- A node that missed the proxy's commit could not learn the leader's later batches. The leader now repeats that commit with its
  next Accept.

## Gain

One command at a time, in three alternating runs of 2 s on 18 cores of a shared machine. The new build also has the savings of a
busy node, which do not apply to an ordered command.

| | Ordered p50, ms | Its CPU time, ms | Commutative p50, ms | Its CPU time, ms |
|---|---|---|---|---|
| Before | 2.00; 1.63; 2.50 | 12.7; 10.0; 12.1 | 1.18; 0.99; 1.46 | 6.4; 5.0; 6.5 |
| After | 1.17; 1.02; 1.51 | 5.6; 4.7; 5.7 | 1.32; 1.15; 1.40 | 5.5; 4.6; 4.6 |
| etcd | 1.72; 1.98; 2.46 | 7.3; 8.4; 7.8 | | |

A commutative command was 0.15 ms slower in two of the three runs. The cause was not isolated: it now has the consents to read, and a timer
for its delayed commit. [log-speed.md](log-speed.md) has the figures from a quiet machine.
