# Late answers after a cold start, and failed long transfers

**Found by** the outside check of 0.2.0 on separate machines; see [the final runs](../overlapping-faults.md#the-final-runs). **The late answers are open.**

**Reproduction.** One machine with TLS: the nodes on 8 cores, and one recorder's load on 4 others (6,600 uploads/s, 55% over HTTP), which leaves about a third of those idle.
With no fault, the longest commit after the start took 3.2, 2.1, 0.23 and 0.30 s in four runs. With 256 connections to each node opened beforehand, it took 54 and 70 ms, and with all HTTP through a gateway 134 and 133 ms.
Nodes that were cut off one way just after a restart of all took up to 1.5 s to refuse. At 3,000 uploads/s, a minute of power losses and one-way partitions had no late answer.

**Cause.** Go's HTTP client dials for every request that finds no idle connection. The handshakes delay its other requests, so more of them dial: 5,000 to 6,000 connections in the slow runs, and
about 2,000 in the others. Dials and handshakes took 64% of the recorder's CPU time, and its calls of the Go client waited with the rest. No assign had to wait for keys. A node
[paces handshakes](../connection-storms.md), and holds them for up to 5 s after its start. A request's 700 ms begin only then, which fits the refusals of 3.4 s.

**No fix.** The client spends nearly half of that time on the dial and its ClientHello, before a node can act. Nodes that paced no handshake gave 2.0, 1.6 and 0.49 s. To refuse them sooner had
[made the recovery from an outage slower](../connection-storms.md#after-an-outage). `TestEmptyPoolGetsItsConnectionsWithinASecond` in `internal/admission` is expected to fail.
[Two other waits at a start](loading-node-holds-connections.md) are fixed.

**The long transfers** did not fail on one machine, whose kernel closes the sockets of a dead process. A machine that loses power closes none, and resets them when the next request arrives. Behind a proxy that does so,
20 of 20 slow uploads of Go's client failed with the recorded error, `use of closed network connection`, and 0 of 20 otherwise. The slow clients have their own, rarely used pool, and
never retry. So this is the probable cause, which no server can prevent. The histories are lost, so it is not proven.
