# Callers that reconnect stopped all uploads, also after the overload

**Found by** a model's run with 600 volume servers on one machine, which saved 16 of 40,000 uploads a second. It is partly fixed.

**Symptom.** Five metadata nodes on one core, six volume servers on another, data in memory, and 40 callers on ten further cores. The callers hedge after 200 ms, retry for 2 s, and have no bound.
Uploads a second, in one run before and two after. Other work shared the cores in the later runs.

| | Offered | Saved before | Saved now |
|---|---|---|---|
| HTTP | 10,000 for 12 s | 0 from the second second | 63 to 4,114; 58 to 3,196 |
| ... then | 2,000 for 5 s | 0 to 3, until the load ended | All from the second second; from the fifth |
| HTTPS | 6,000 for 10 s | 0 from the third second | 25 to 1,120; 26 to 959 |
| ... then | 1,500 for 5 s | 0 | 635 rising to 1,487; 411 rising to 1,500 |

**Cause.** A timeout closes a connection, and each upload then dials seven times. Accepting and closing those took all the CPU of the metadata nodes, ahead of every limit. The listen backlog is a FIFO
queue, so the client of each accepted connection had left, and commits failed too.

**Fix.** A saturated node whose clients abandon connections limits its accepts and shortens its backlog (`internal/admission/accepts.go`). The kernel drops the other SYNs.

**Failed attempts.** A backlog of 32 alone saved about 100 of 2,000 a second after the overload. A socket filter that dropped only the SYNs of the offending addresses spared the peers, and recovered in 3 s
over HTTPS too. But this kernel refuses it without `CAP_NET_ADMIN`, and we had measured as root.

**What remains.** After HTTPS overloads of 8 and 28 s on busy cores, only a quarter to two thirds of 1,500 a second were saved 7 to 9 s later, and the longer one had seconds with none. We did not establish why.
Where 100 servers and the callers shared six cores, even the filter gained nothing: the callers had no CPU for their own connections.

**Tests.** `TestSaturatedServerShortensItsBacklogWhileClientsAbandonConnections` in `internal/httpserver`, and `accepts_test.go` in `internal/admission`.

**Cost.** During a limit, which lasts up to 19 s and can start again, new connections of peers and health checks are [dropped too](accept-limit-drops-peers.md). Only Linux has it.
