# The design of the log

## Problem

An elected leader stops all uploads for as long as an election takes. We needed a log in which the loss of any one node
costs uploads nothing, ordered commands little, and in which a node may come back with an old or empty disk.
[docs/consensus.md](../docs/consensus.md) describes the result. This entry says where its parts come from.

## From Mencius

Mao, Junqueira and Marzullo, OSDI 2008: slots dealt round-robin to owners, skips, and revocation by Paxos.

| Mencius | Here | Why |
|---|---|---|
| A skip is learned from its owner alone, or inferred from later messages | A skip is an explicit range that a majority accepts | An owner that lost its disk could put a batch in a slot that it had skipped. Inference also needs FIFO channels, and goes wrong at a node that rejected the batch in between. The price is a round trip and an fsync on ordered commands only |
| One Paxos instance per slot; a revoker takes a range of slots ahead | One promised ballot per lane; a revoker leads the lane until the owner takes it back | No range to size or renew, and the same code proposes, revokes and rejoins |
| Ballot 0 is promised to the owner in advance | Every process runs Prepare, with its random id in the ballot | A restart or a wipe cannot reuse a ballot with another value |
| A failure detector suspects silent nodes | A lane is revoked when its oldest blocking slot is overdue at a majority | It also catches slow and half-connected owners, and one node's bad link revokes nothing |
| A command runs early if it commutes with the commands in all lower slots, which must have arrived | Commutative commands commute with every possible command | A silent node's slots cannot hold them up. This is what takes the upload path off the total order |

## From EPaxos

Moraru, Andersen and Kaminsky, SOSP 2013. We took one idea: two majorities intersect, so asking a majority for the keys of
what it has accepted finds every conflict. Read rounds do that. We left out dependency graphs and their recovery: with
slots there is a total order anyway, and recovery is plain Paxos.

## From elsewhere

- The window is Lamport's α for reconfiguration, used for permissions: it lets a commutative command be checked against
  ordered state without being applied in order.
- Disk incarnations in every message are crash vectors (Michael, Ports, Sharma and Szekeres, DISC 2017). We added the write
  position to them, so that one comparison finds an empty, a replaced and a rolled-back disk.

## Decisions made while building it

| Question | Options | Choice |
|---|---|---|
| Who holds a vote until the fsync? | The driver, by a documented order of outputs; or the core | The core. Every message that it outputs may be sent at once, so a driver cannot get it wrong, and a read reply never queues behind a vote |
| How are writes formed? | A record per change; or one record when the disk is idle | One record, pulled by the driver. Group commit needs no code, and repeating the promises in each record (about 130 bytes for five nodes) lets any old segment be deleted without a checkpoint |
| What does a node know as chosen? | Any set of slots; or a prefix per lane | A prefix per lane. Commit, fetch, promises and read rounds then carry one number per lane. A lost message delays only its own lane |
| When is a skip sent? | At once; or lazily | At once only if an ordered command waits. Otherwise each commutative batch would put four more writes in front of the next one |
| How long is the timeout? | A smoothed commit latency with a cap; or a floor plus costs reported in the probe replies | The second. An average is inflated by the very pause that it should detect, and under a cap, disks slower than the cap revoke each other forever. The test with 400 ms writes on all nodes revokes nothing |
| Wire format | Protobuf, as elsewhere; or varints by hand | By hand. Ballots and entries stay value types, batch data is not copied on decode, and the decoder checks that slots belong to their lane |

The first four were chosen by reasoning, and the alternatives were not built.

## Wrong guesses

- **A watermark as the stall timer.** The first timer noted the frontier and waited for the lane to reach it. A slot that
  arrived just after the note could wait two timeouts. Measuring the age of the oldest blocking slot instead shortened the
  longest finality with one node 10 ms away from 208 ms to 114 ms, in simulated time (5 and 10 seeds; the same change
  shortened the fetch retry from 30 ms to 10 ms).
- **An owner should rejoin at once.** It should not: see the first entry of [log-bugs.md](log-bugs.md). Waiting for the
  revoker, together with a slower growth of the grace period, also cut the longest ordered command with two nodes at 30%
  packet loss from 246 ms to 132 ms (10 seeds).
- **A reply bounded in bytes is bounded in cost.** One read reply was, but thousands of old requests at once were not.

## Cost

`go test ./internal/consensus -run '^$' -bench Commit` runs five cores and both codecs on one thread, without I/O. Two runs on
a busy 32-core machine:

| Commands of 32 bytes per batch | CPU per batch, all five nodes | Commands per second |
|---|---|---|
| 1 | 25.5 µs, 25.6 µs | 39,000 |
| 256 | 48.5 µs, 49.0 µs | 5,200,000 |

A batch costs each node about 5 µs, far less than its system calls and its fsync, so the core was not tuned further.

## Left as it is

A node that misses another lane's commits learns them by a fetch after one timeout. If seals are being finalized all the while,
the log moves a whole window in that time, and the node's own commutative commands wait for the fetch. Letting each node
skip only up to half a window above its own applied index would prevent that, but then one lagging node would delay everyone's
ordered commands until it is revoked. Clients hedge across nodes, so we kept the cost at the node that has the problem.

An ordered command on an idle log at first cost two fsyncs in a row, because the skips that it caused arrived while its own write
was in progress. [Proxy skips](proxy-skips.md) removed the second.
