# `ok-to-stop` ignored cut links between the remaining nodes

- **Found by** a model tester of the core.
- **Symptom.** With two zones cut from each other, the third was accepted, and all uploads and deletes failed after its stop. So was the only metadata node that reached all others.
- **Cause.** The check knew of cuts only through isolated servers, of which there are none if over half would be. It counted ready metadata and index nodes, although their readiness rested on the selected one.
- **Fix.** Each remaining volume server pings those with which it shares an affected or writable volume. Metadata and index nodes report their silent peers, and a majority must each keep a majority. The status names cut links.
- **Failed attempts.** None. The reports in heartbeats alone would not do, since they cover only writable volumes.
- **Tests.** `TestStopIsRefusedWhileTheRemainingServersDoNotReachEachOther`, `TestStopNeedsTheLinksOfTheRemainingServers`, `TestStopMustLeaveAConnectedMajority`.
- **Cost.** One ping for each such link and check, which in a large encoded cluster can be most pairs of servers. Not measured.
