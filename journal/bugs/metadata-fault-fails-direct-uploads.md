# A metadata node's fault fails direct HTTPS uploads

**Found by** [a model's runs on separate machines](../connection-storms.md). It is open.

**Rig.** One machine, a network namespace, pinned cores and data in memory. Sixteen callers follow [the advice](../../docs/overload.md#advice-for-http-callers), with 500 ms for an assign and 2 s for an upload.
Metadata nodes are paused, killed and partitioned, for 2 s each.

| Three volume servers on | Uploads/s | Failed |
|---|---|---|
| Three cores | 6,000 | 0 of 84,000 in two runs on idle cores. While other work took the callers' cores, three runs of four collapsed before any fault |
| ... callers use Go's `net/http` | 6,000 | 77%, from the pause on. Their dials outlive the requests, and saturated them. Another run collapsed before any fault |
| Two cores; `net/http` on more cores | 5,000; 6,000 with 32 connections to a node | 0 in three runs |
| One core, 0 to 10% idle | 3,000 | 0 to 1.5% in eight runs, and 0 in a short one without a fault |

**Cause** in the last row. The uploads fail at the volume servers. A delay there makes the callers open up to 2,000 connections, whose handshakes lengthen the delay. The newest handshake goes first, and the oldest
are held for up to 5 s, past their callers' timeout. A request waits for its own handshake, even once other connections are idle.

**Failed attempts.** Failed uploads of 31,500, at 3,500 a second with two pauses:

| Handshakes at a volume server | Five runs |
|---|---|
| Unchanged | 168; 6,440; 0; 0; 88 |
| Oldest first | 0; 3,552; 0; 0; 3,593 |
| Refused after 1 s, which also fails callers that do not retry | 5,597; 0; 638; 0; 413 |

At 3,000 a second, a third of the budget failed 63, 0 and 88 against 508, 0 and 76. None was kept. The advice now includes a bound on connections.

**Test.** `TestHandshakeOfAGrowingPoolIsServedOrRefusedWithinOneSecond` in `internal/admission` is expected to fail.
