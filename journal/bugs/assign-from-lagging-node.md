# A reconnected node assigned ids that were sealed before they expired

**Found by** a model tester of request histories.

**Symptom.** At the end of a partition of 6 s, 6 of 50 ids named volumes that had begun to drain meanwhile. They got 503 `sealed` a second before `expiresAt`.

**Cause.** A drain has no conflict key, so an assign does not wait for it. The seal's margin assumes a lag of 2 s, and a read round allows 512 entries.

**Fix.** A node that has not caught up with the total order in the last second first does so. If that takes over 50 ms, it subtracts its lag from `expiresAt`; after 10 s of lag it refuses.

From cluster version 5 on, a drain has a conflict key of its own, for which no request waits. A lagging node assigns other volumes, with a whole minute, and subtracts its lag only if it has no others.

**Tests.** `TestLaggingNodeShortensOrRefusesAssigns`, `TestAssignKeepsItsLifetimeWhileTheOrderStalls`.

**Cost.** While the total order stalls for over a second, assigns take 50 ms more.

**Open.** Release 0.2.0 promised a whole minute; the second test shows the difference if all volumes drain. The attempt was a seal margin of 11 s, which covers any permitted lag.
It delays every seal by 9 s past the documented 62 s, and with it drains, the replacement of dead servers and the reclaiming of space. Ten tests that wait for those failed, so it was undone.
A margin that grows only after a stall was not tried: it needs the lag of every node, which no consensus message carries.
