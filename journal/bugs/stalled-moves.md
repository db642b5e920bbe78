# Moves and repairs that could not progress never ended

**Found by** model testers of replication, of field incidents and of the documented limits.

**Symptom.** A move to a server that reached no other ran forever, and so did its `admin drain`. A replica on a disk without inodes was never replaced. A server behind a firewall stayed "ready" and got a sixth of the assigns.

**Cause.** The only evidence of health was a heartbeat, which shows just that the server's own connections work. "Stuck" meant that no move existed.

**Fix.** Each controller measures the time without progress of every move and repair. The progress of any copy counts for its whole server, which queues them. After 30 s the status and the commands call it stalled. After the grace period, and at least
a minute, a move is rolled back and a repair becomes a move, if another replica has every file. The server is then the last choice, but not excluded: in a small cluster it may be the only one.

Every 5 s a volume server has a metadata node call it with 10 KiB each way. A failure counts only if that node reaches another server. After three, at successive nodes, the server's heartbeats say that it is leaving.
Probes by every metadata node were rejected: they need 3,000 connections, and the nodes would disagree.

**Failed attempts.** A model tester of the fix showed that [a pause erased a complete target](lost-file-stops-repair.md), and that each rollback and new move restarted the timeout of `admin drain`. Only a minute of activity, or a finished move, restarts it now.

**Tests.** `TestRestartOfAStalledMoveIsNoProgress`, `TestStalledMovesAreReportedAndRedirected`, `TestReplicaThatIsNeverCreatedIsReplaced`, `TestInboundCheckFailsOnlyIfAnotherServerAnswers`.

**Cost.** 2.4 MB/s of probes at 600 servers, by calculation. The replicas of a server that cannot be called are [replaced after the grace period](blocked-server-stays.md).
