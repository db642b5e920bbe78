# Harmless packet loss turned failover off

**Found by** a model tester of the client. It came from [the link measurement](timeouts-ignore-the-link.md), and no release has it.

**Symptom.** A gateway used a quarter of a link with a buffer of 10 ms, and every request took under 0.2 s. A node that paused for 5 s then blocked requests for 4.9 s. Random loss of 1% had the same effect.

**Cause.** Bursts overflowed the buffer, and the client added 0.5 s to its timeouts and hedge delays for each percent of loss, although TCP repaired the loss at once.

**Fix.** Before the estimate extends a wait, pings test it (`internal/rpc/ping_monitor.go`). A node has failed if it is silent for five rounds of 100 ms while half of up to four others answer three pings in a row within 50 ms.
That overrides the estimate for hedged calls, photos, transfers and their dials. A hedged call also needs a prompt target, and none behind a backlog: idle metadata nodes can answer promptly on a full link. A call is also hedged if its own node answers six pings in a row promptly, since it then waits in the node; it had waited for up to 60 s.

**Rejected.** A higher threshold of loss: harmless bursts lose 10%, as a full link does.

**Tests.** `TestPromptPingsOverrideTheLinkEstimate`, `TestUploadLeavesASilentServerDespiteTheLinkEstimate`.

**Cost.** While the link shows loss, a request to a failed node takes 0.6 to 1.1 s, against 0.2 s without loss. Each node that is waited for or compared gets up to ten pings a second.
A healthy node whose ping is lost twice can be left, which repeats a transfer. The timeout of a silent RPC connection still follows the estimate, which matters only to a call that no other node can answer.
At 2 Mbit/s with a queue of 50 ms, 170 files of 200 kB took 195 to 268 s, against 149 to 202 s before (four runs each; all were saved). How much of that is pings and how much false hedges is unknown.
