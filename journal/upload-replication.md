# Saving an upload on two of three replicas

## Problem

Any replica may receive a PUT, clients hedge it to a second one, and disks can be rolled back. At most one content may
ever get 201 for an id, every replica must serve exactly that content, and a paused third replica must cost nothing.

## Votes instead of a lock

A replica accepts one content per key, and claims the key only when the content is complete and its digest matches. Two
confirmations out of three then decide, because any two pairs overlap. A stalled uploader or a paused coordinator holds no
claim, so a retry elsewhere needs no lease and no timeout.

A rolled-back disk forgets its claims. Options:

| Option | Outcome |
|---|---|
| Commit each file's digest | Rejected on paper: 16 bytes a file instead of 2 bits, 64 GB for the reference cluster. |
| Seal a server's volumes when it restarts | Rejected on paper: a rolling restart would seal every volume. |
| **A key floor**: after a restart, a replica claims only keys granted since | Chosen. One integer per replica. |

The digest is committed only for a file of which some replica had other content, before that replica replaces it. That pin
covers three executions: a rollback to the losing copy, a read that opened the losing copy just before the repair, and a
peer that asks the rolled-back holder. Each is a test in `internal/volumeserver`.

## Telling the replicas

A replica that only voted does not know whether the file was saved. Without a notice, its first read of every file costs a
lookup, and the third replica, which the commit does not name, also costs a call to a holder. The coordinator therefore
sends the outcomes, collected for 5 ms per peer. In a run with 9,356 uploads and 23,816 reads at one server, that server
made 2 lookups.

A notice names no digest, which would cost the receiver a disk read to compare. It names the random id of the process that
voted instead: within one process, a confirmed copy does not change.

Sending notices in the same write as the next upload, with a 20 ms timer behind it, changed nothing at the 48-server peak
(539 against 537 µs of CPU per upload and read), and would cause more lookups. It is not in the code.

## Small and large content

Up to 256 KiB, an upload is one frame to each peer and a state machine that the callbacks of the disk, the peers and the
commit drive; it has no goroutine. Larger content goes over pooled connections of its own, in 256 KiB chunks that the three
replicas share by reference. A replica may be 4 MiB behind. A 5 GiB upload and four downloads raised the three volume
servers' peak memory by 40, 50 and 10 MiB; the collector's default headroom alone allows 32.

Release 0.2.0 replaced this path for large content; see [Photos and videos](photo-replication.md).

## Real bugs

1. **The wrong replica was dropped.** A stream drops a replica that keeps the other two waiting. The first version took
   "accepted the chunk" as progress. A paused replica accepts several MiB into its socket buffers at memory speed, so under
   CPU load it outran a healthy one, the healthy one was dropped, and the upload failed after 30 s. The race detector's
   slowness exposed it. Acknowledging every chunk would fix it at a frame per chunk; instead the coordinator sends a probe
   through the other two only when it is about to drop one.
2. **A server that was cut off took 3.3 s to refuse a PUT.** It waited two seconds for its connections to fail, and then for
   a lookup. The history checker found it. A fixed deadline for votes would fail every upload on a slow disk, so the
   coordinator pings the missing replicas after 250 ms, and gives up at 750 ms only on those that did not answer. The
   checker then found two racing contents that waited up to 5.9 s for a third replica's stalled disk; once a replica has
   refused the content, a slow disk is no longer awaited.
3. **A restarted replica reported that it lacked nothing** until it had compared itself with the metadata, and the scheduler
   could have removed another replica on that word. Found by review. It now starts as incomplete.
4. **Refusals still took 0.96 to 1.10 s on a busy machine,** after the upload's deadline had been cut to 875 ms. Five
   packages each had a limit of their own (700 to 900 ms), and they added up: a server that reached its peers but no
   metadata node started the commit's 850 ms only after the votes, and a stream that could not be sent waited 30 s. All
   limits now come from `internal/timeouts`: 700 ms, counted for an upload from the end of its content.
   - The first version failed silent replicas at 500 ms, to leave 200 for the lookup that explains the failure. Under the
     race detector at a load average of 50, it failed two healthy uploads in one run of the package's tests. The lookup now
     overlaps the last 200 ms of the wait, so a ping has 600 ms for its answer, where it had 500 before.
   - Any vote from a peer counts as an answer, since a ping queues behind content. Likewise a commit is cut short only if no
     other commit of the server has succeeded meanwhile. A busy cluster is slow, but not silent.
   - Tests still failed under the race detector. The in-memory file system copied a whole file to extend it, under its lock,
     which was most of their CPU time. It now shares immutable sectors.
5. **A stream of over 16 MiB failed with its coordinator,** because the Go client could not read it again. The client now
   copies the rest to an unlinked temporary file as it sends it. Resuming at another replica would need no disk, but the
   replicas would have to keep, name and expire partial uploads. A stream of 1.2 GiB raised the peak memory of
   `smalti put` from 21 to 55 MiB.
