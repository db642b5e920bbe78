# A cluster-wide limit on read barriers

**Problem.** Reads share a [barrier](read-barrier.md) only if they arrive during the previous one. A saturated server shares each among hundreds, but at a site's 1,333 reads/s most reads
have their own. 600 servers would then ask for about three times the 210,000 `Sync` calls a second that the metadata nodes have served, on the nodes that also commit the uploads.

| Option | Cost |
|---|---|
| A fixed interval of 10 ms | Fits 600 servers only. With 256 connections, a closed loop at one server would fall to 25,600 reads/s |
| An interval that follows the metadata nodes' load | Not built: a control loop across all servers, which acts only after commits have suffered |
| **A token bucket at each server, with its equal share of 60,000 calls/s** | A busy server's read waits for 5 ms on average among 600 servers, and 17 ms among 2,000. Six servers may each make 10,000 calls a second |

A server learns the number of servers from the list that it keeps for rebuilds, so the limit applies from cluster version 4 on.
While the next barrier is at least 1 ms away, a read that misses the read cache opens its file in the background, so that its seek overlaps the wait.

Six servers at 1,333 cached reads/s each, with the share of one in 600; three runs side by side, on a machine with a load of 60 to 110:

| | `Sync` calls/s at a server | Metadata nodes, µs a read | Volume servers, µs a read |
|---|---|---|---|
| Unpaced | 117, 224, 448 | 71, 73, 100 | 93, 97, 122 |
| Paced | 99, 99, 99 | 56, 61, 65 | 87, 98, 99 |
| Paced, with the early opening | 99, 99, 100 | 56, 58, 63 | 96, 100, 102 |

The limit holds, and the second opening costs a cached read little. These runs say little about the gain in CPU: the load slowed the unpaced calls, so they were already shared.
The gain of the overlap on a hard disk was not measured.
