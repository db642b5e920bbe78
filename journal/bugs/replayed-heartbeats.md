# A replayed heartbeat passed for a recent one

**Found by** model testers of the status page and of the metadata nodes.

**Symptom.** A metadata node restarted while a volume server was dead. For a second `status --check` passed there, so the runbook of a rolling
restart went on, and about a tenth of the assigns named the dead server. After a pause, the node said "failing" for one poll.

**Cause.** `liveness.Tracker` stamped every applied heartbeat with the current time, also those from the write-ahead log, from a catch-up, and
hedged duplicates. It also took its own absence for the servers' silence.

**Fix.** The tracker runs a read round every 100 ms. A heartbeat gets a time only while the node is within 500 ms of the log, and a silence counts
only if the node was that close throughout. Otherwise the server is *unknown*. The status, `admin remove-server` and a registration that would take
another server's disk wait for knowledge, or answer "unknown" or 503.

Assigns and lookups must not wait, so they use an estimate from the order of the log: a server is last if a quarter of the servers have sent three
heartbeats since its own. To treat unknown servers as unreachable was rejected, because an overloaded node would then lose all routing.
The first estimate still named the dead server in about 2 of 700 assigns. It now reads only the complete prefix of the log, because a node catches up lane by lane.
If no replica looks reachable, the one whose last heartbeat had seen most of the log is first.

**Elsewhere.** The confirmation of a restored history counted heartbeats that were accepted before the stop and chosen after it. A read round
cannot exclude those, so `witnessSet` has only the heartbeats that the process itself received. For the scheduler, see [the seal](seal-under-upload.md).

**Tests.** `internal/metaserver/liveness`, and `TestNodeWithStaleEvidenceSaysUnknown`.

**Cost.** Ten read rounds a second on each node, unmeasured. The status of a node that has just returned takes up to a second longer.
A server that dies with its last heartbeat queued at a paused node still looks reachable for 850 ms once that node commits it.
