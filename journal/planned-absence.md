# Maintenance, ok-to-stop and the rolling restart

## Problem

The runbook restarted one server at a time. With one slow viewer a server took 152 s, so 600 would take 25 hours. Its loop also waited for `status --check`, which one dead server fails,
and a planned absence past the grace period started a copy of the whole rack.

## Decisions

**Maintenance is an end time on each server, in the log.** So it outlasts restarts, and every node agrees on it. It expires by a command, once the clocks of a majority have passed that time.
A flag on the name of a rack was rejected: labels change in exactly these restarts. It reuses two inputs of the planner: the server is avoided like an isolated one, and awaited like one of a [lost zone](zones.md).

**`ok-to-stop` reserves nothing, and counts servers in maintenance as absent.** Each operator records a maintenance and then reads linearizably, so of two that conflict at least one sees the other.
A lock would need its own expiry. The price is that both can be refused.

**The runbook's gate is `ok-to-stop`, and the return of the rack.** Among 7,200 disks, one is usually slow or failed, so `status --check` would stop the loop for faults that share no volume with the rack.

**The shutdown timeout stays at 150 s.** A gateway could move its transfers at once, but direct clients cannot. Thirty racks fit into 90 minutes anyway, with 26 s a rack left for the start.

## Faults that a review and the test found

| Fault | Found by | Fix |
|---|---|---|
| With all but one failure domain in maintenance or down, no volume was created, although the servers ran | Reading | The planner avoids them only while the others can take two replicas |
| In that state assigns ranked running servers like stopped ones, and the status said that uploads fail | Real processes | Assigns then ignore the maintenance |
| `ok-to-stop --zone` ignored index nodes and servers without a zone, and counted the copies of isolated servers | Reading | All three count against it |
| A misspelled zone of one server had an "outage" when that server died, so its repair waited 24 hours | Reading | A zone with under a quarter of another's capacity is repaired as usual, and the status warns |
| The status said "every file has three copies" of files that were uploaded during the absence | Reading | It says "at least two" |
| 3 of 90 uploads of 300 s through a gateway got 503 `sealed` | `make test-rolling-restart` | Below |

Only one server knows of a slow upload: its coordinator, or the replica that got the last announcement. A server that was back within a second reported no upload, and the full volume was sealed
before the gateway sent or announced it again. The existing tests had a crashed server, whose last report holds, and a shutdown that outlasted the uploads.
A seal now waits 30 s after a replica stops reporting an upload. That delays only volumes with an upload in the second half of their drain. The alternative, that a starting server reports uploads for a while,
would also delay drops, and not cover an abort by a server that keeps running.

The first version of the test passed, and was too weak. It started transfers at random, which reached 17 of the 30 racks, and its uploads used `/submit`, which takes a new id. It now starts them at each rack, with assigned ids.

## Result

`make test-rolling-restart`: 60 servers in 30 racks and three zones, at a load average of 35 to 90 on 32 cores. Before each rack, three downloads and three uploads of 300 s start on it. The first rack has the default timeout, and the others 3 s.

One run after the fix: none of the 90 downloads, 90 long uploads and 31,585 scenarios of small files failed. Transfers held 28 racks until their timeout. A rack took 3.4 s beyond its shutdown,
3 s of it in `maintenance start`. With 150 s for each shutdown, that is 77 minutes.

The servers of a rack restart in parallel, so the estimate is the same for 600. It omits the start of a server with full disks, which was not measured.
