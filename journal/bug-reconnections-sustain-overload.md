# Callers that reconnect stopped all uploads, also after the overload

**Found by** a model's run with 600 volume servers on one machine, which saved 16 of 40,000 uploads a second.

**Symptom.** Five metadata nodes on one core, six volume servers on another, data in memory, and 40 callers on ten further cores. The callers hedge after 200 ms, retry at once for 2 s, and have no bound.
Single runs, in uploads a second:

| | Offered | Saved before | Saved now |
|---|---|---|---|
| HTTP | 10,000 for 12 s | 0 from the second second | 305 to 2,963, rising |
| ... then | 2,000 | 0, until the load ended 5 s later | 1,332, and all but 2 in the fourth second |
| HTTPS | 6,000 for 10 s | 0 from the third second | 319 to 3,494 |
| ... then | 1,500 | 0 | 1,098, and all but 1 in the third second |

**Cause.** A timeout closes a connection, and each upload then dials seven times. Accepting and closing those took all the CPU of the metadata nodes, ahead of every limit. The accept backlog is a FIFO
queue, so the client of each accepted connection had left, and commits failed too.

**Fix.** A socket filter on the listener drops a share of the SYNs of addresses that abandon connections (`internal/admission/syn_limiter.go`). The node then serves the open connections.

**Failed attempts.** An accept backlog of 32 saved about 100 of 2,000 a second after the overload. A share that rose by 25 or 50% in each 100 ms recovered too, but kept less over HTTPS than 15%.

**What remains.** An overload keeps far less than the capacity, which varied from 5,000 to 8,000 over HTTP. With the callers on four cores, their own dials saturated them, and only 0 to 108 a second were saved until the load fell.

**Tests.** `TestClientThatAbandonsHandshakesIsNoLongerAccepted` in `internal/httpserver`, and `syn_*_test.go` in `internal/admission`.

**Cost.** Up to 4 s after an overload, any program at such an address may wait for a retransmitted SYN, also a node or a gateway. Only Linux has the filter.
