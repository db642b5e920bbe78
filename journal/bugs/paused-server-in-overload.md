# In an overload, a paused server delayed the Go client's calls past a second

**Found by** a model that read [the journal](../overload.md), which had accepted it. It is partly fixed.

**Symptom.** While the limiter held the cluster at 500 ms, an upload to a paused server took 1.2 s.

**Cause.** The hedge delay is 700 ms in an overload, or most calls would be sent twice. Latency alone cannot distinguish a pause from the queue any sooner.

**Fix.** Such a call checks its node every 100 ms, and pings it once if it has answered no call for that long. A ping does not wait for the handlers. If it is unanswered for 100 ms, or twice
the last round trip, the calls at that node are hedged and later ones avoid it.

With 9,000 uploads in a closed loop and three volume servers on one core, the longest call that began during a pause took 0.8 and 1.0 s in two runs, against 1.4 and 3.0 before.
Calls that began in the second before the pause took up to 1.5 s in both versions, and those during the server's catch-up up to 2.1 s, against 1.5 before.

**What remains.** A call that has waited over about 300 ms when its server pauses needs another 500 ms at the next. Only a lower target latency would leave room for both, and a target of 300 ms
made the fault check's longest commit worse, 1.8 s against 1.2. The wait in the client's own queue comes on top.

**Tests.** `TestPausedServerDelaysNoUploadPastOneSecondInAnOverload` in `client`. Its first version delayed one handler of a server that still answered pings, so only a client that hedged every
call could pass. It now stops the server's connection, and also requires that no call is hedged without a pause. `TestServerThatPausesBeforeItsReplyDelaysNoUploadPastOneSecondInAnOverload` is expected to fail.

**Cost.** In an overload, up to seven timer wake-ups and one ping for a call. Its CPU is not measured.
