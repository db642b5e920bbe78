# Assigns, lookups and the Sync feed

## A million assigns a second

Every assign is confirmed by a read round that starts after the call. The Go client already sent concurrent assigns as one
call, yet reached only 320,000/s while the metadata node used a quarter of a core. A profile of the client showed 8,192
goroutines selecting on one channel.

Runs of 2 s with 8,192 callers on a busy 32-core machine, so only the order is reliable:

| Design | Assigns/s |
|---|---|
| One batch, one shared channel | 280,000; 253,000 |
| A channel for each caller; another queue when the lock is contended | 579,000; 327,000 |
| The same, moving to the next queue at 256 waiters | 518,000; 707,000; 887,000 |
| **The same, with a random other queue while the first has 64 waiters** | 1,105,000; 1,006,000; 1,276,000 |

The second design failed for an instructive reason: one goroutine wakes the callers in turn, so they return in turn, never
contend, and never leave the first queue. Light traffic still shares one call in the chosen design.

On a machine that ran nothing else, commit cccfec8, one run of 2 to 5 s each with `make compare`:

| Operation | Go client | Server CPU each | HTTP | Server CPU each |
|---|---|---|---|---|
| Assign | 2,470,000/s | 1.5 µs | 204,300/s | 58 µs |
| Lookup | 237,400/s | 17 µs | 190,400/s | 65 µs |
| Delete | 63,800/s | 259 µs | 59,300/s | 286 µs |

The assign handler is an eighth of a node's profile over HTTP; most of the rest is socket calls and scheduling. With 512
connections at 2.3 ms each, the HTTP figure is bounded by latency. Deletes are the worst gap: at 15,000/s they shared a slot
with only one other on average, so each paid half of a consensus round. Holding them back for larger batches was not tried.

Commits, Sync calls and settled lookups are answered from the log's callbacks, and get a goroutine only if they must wait.
For lookups, growing the goroutine's stack had been 18% of the node's CPU. The gain was not measured by itself.

## A delete that races an upload

The history checker found a PUT that got 410 while an overlapping GET returned its content. The commit had been chosen, and
its read round had then found a pending delete.

| Option | Why not |
|---|---|
| Answer 201 | A node cannot tell whether the pending delete was acknowledged before the PUT began. |
| Answer 503 | The retry gets 410, with the same history. And an upload after an acknowledged delete must get 410. |
| Run the round before the proposal | Adds a round trip to every upload, and a hedged twin can still commit while this one gets 410. |

So 410 means that the id is deleted now. No read that starts after the delete's 202 sees the content. The simulator found
the same race in lookups, where it can be closed: a file that becomes saved during a lookup gets a second round.

## The Sync feed

A cursor is a log index, so that a server can continue at any node. Tombstones are applied out of order, which gave three
cases to get right. Each is a test in `changefeed`.

- A tombstone may be applied before the lower slot that gives a server its replica. Tombstones above the applied index are
  kept aside, and copied to a server when it gains that volume.
- A node may be behind the cursor, typically just after the server's previous node died. Waiting would stall reads until
  revocation. The node instead lists every pending delete of a volume that it does not know or that has a pending move.
- A removal must be visible in the feed as soon as it is visible in the state, or a removed replica could miss a delete
  without learning why. The feed therefore wraps the state machine and shares one lock with it.

One queue for all servers, filtered on each call, was rejected on paper: 600 reconnecting servers would each scan all of it
under that lock.
