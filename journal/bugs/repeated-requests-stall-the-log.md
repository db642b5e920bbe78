# Two slow peers and a starved third stalled the log

**Found by** the outside check on separate machines. [An earlier fix](../slow-peers.md) halved the work of the starved node, and left the feedback.

**Symptom.** Calls took 3 to 7 s while two metadata nodes sent 540 ms late and a third was short of CPU time. Dead peers did less harm.

**Cause.** Timers repeated requests that were only late: a fetch every 10 ms, a read request every 30 ms, an Accept after 30, 90 and 210 ms. A reply grows with the asker's lag, so the work
grew with the square of the round trip. In the simulator, slow peers made a healthy node send 20 MB of fetch replies in 4 s, beside 7 MB of other messages. With a cost for each byte, it never caught up.
Also, a node that runs in bursts answers its newest probe at once. So it looked fast, and the three working lanes were revoked up to 44 times in 5 s.

**Fix.** A timer now starts a probe, and a request is repeated only to a peer that answers the probe first. A peer that lags by eight read rounds is left out of those that do not need it. A high latency decays over 480 ms.

| Longest call, ms: TLS, 13,000 uploads and deletes a second on 12 cores, two peers and a volume server 540 ms late | Before | After |
|---|---|---|
| None of these faults | 129, 243 | 141 |
| Two other nodes run for about 1 ms between stops of 22 and 13 ms | 1,699; 4,146; 1,237 | 800; 918; 1,159 |
| One does so between stops of 40 ms | 4,514; 4,090; 3,940 | 1,629; 1,099; 1,162 |

The first figure after the fix is without the rule for lagging peers. The log's commits now average under 100 ms there. A call is several of them, and hedges through the impaired nodes,
so **with three or four of five impaired it can still exceed 1 s.** With the two slow peers alone, it took 149 ms before the fix.

**Failed attempt.** To wait for twice the measured round trip: an idle node measures it once a second, and the flood came first.

**Tests.** `TestFaultyNodesDoNotStallAStarvedMajority` in `internal/simulator`, and `retransmission_test.go` in `internal/consensus`. Seeds 1 to 2,000 and `make test-upgrade` pass, and all 33 deliberate bugs are still caught.

**Cost.** A lost request takes one more round trip. With 30% loss at two nodes, the longest simulated commit rose from 53 to 80 ms, and the time until a command is final from 302 to 470 ms. No message has changed.
