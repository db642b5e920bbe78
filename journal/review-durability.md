# A review of durability and progress

## Method

The storage, metadata and log packages were read for executions that lose a saved file, restore a deleted one, repeat an
id, diverge the state machine, grow without bound or stop permanently. A suspicion counted only with a failing test. The
reading found none of the first four kinds. It found three ways for repair to stop, and one leak.

## Empty volumes blocked repair

A new volume reserves up to 1/16 of each of its disks. Every outage and every burst of drains adds writable volumes, and an
empty one is never drained. On a small cluster they soon reserve whole disks, and a move then finds no target. Moves made it
worse: each drains a volume, which counts as demand, and creation runs first in a round.

The controller simulation, with disks of 16 volumes and server 1 dead, five runs each. The figure is the number of runs in
which server 1 still had replicas 45 s after the grace period:

| Servers | Full volumes | Before | Before, after a rolling restart | After, both cases |
|---|---|---|---|---|
| 4 | 2 | 5 | 3 | 0 |
| 4 | 8 | 5 | 5 | 0 |
| 5 | 4 | 0 | 5 | 0 |
| 5 | 8 | 5 | 5 | 0 |
| 6 | 4 | 0 | 0 | 0 |
| 6 | 8 | 3 | 3 | 0 |

A move may now take the space that writable volumes have reserved and not used. They are drained when the free space falls
to what the copies still need. Draining an empty volume to make room was the alternative, and was not built: the next
round's creation would take the space back.

Two attempts failed. A test of the planner alone passed on the old code, because it left out the demand that drains create.
And the first fix caused a loop: with room on only two disks, a volume got its third replica on the dead server, moved at
once, was drained and was created again. A dead server is now used only if no disk could take that move, or no volume is
usable.

## Replaced servers looked like a partition

Grace periods restart while more than half of the servers are unreachable. Servers that had been replaced but not removed
counted too, so in a cluster of four the fourth replacement never happened. Unreachable servers without replicas no longer
count.

## A move to a full disk never ended

A move was rolled back only if its target died. If another program filled the target's disk, the volume kept two copies
while other disks were empty. That move is now rolled back too.

## A discard could hide garbage

A checkpoint syncs its entries, and then writes its totals without a sync. Recovery recounts the totals only if the log has
grown since the last durable ones. A discard wrote no record, so after a power loss the discarded files still counted as
live, and their bytes never triggered a compaction. A discard now appends an empty record.

## RPC connections had two missing bounds

A connection that was not from a node could stay idle, or stop inside a frame, forever. It could also send one-way calls,
which the limit on calls in flight does not count. The server now closes it in both cases. Nodes are exempt: their idle
connections carry no traffic by design.

## Open

- Reservations can still delay the use of new servers. Three servers that are reserved in full and two new ones cannot form
  a new volume, which needs three disks with room. If two of the old servers then fail together, no volume is usable
  until their grace period ends. With 4, 5, 6 and 9 servers that started together, three rolling restarts left at least
  four usable volumes forevery pair of failed servers.
- By reading, without a test: an unreadable sector in an index fails every scan of it, and so the repair, scrub and
  compaction of that replica. A replica on a full disk that lacks files is not moved elsewhere.
