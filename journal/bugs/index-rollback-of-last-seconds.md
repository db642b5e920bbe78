# A rollback of the index by its last seconds was undetected

**Found by** a model tester of the name index.

**Symptom.** A majority started on copies that lacked only unarchived commands. It denied an object whose PUT a running gateway had acknowledged.

**Cause.** Only the archive and the other index nodes witnessed the log, and [the archive](rolled-back-index-serves.md) is up to 5 s behind, or any time while it cannot advance.

**Fix.** Each result has the log's position, and a gateway sends the last one with every request. A node whose log lacks it halts. A position from before a restore belongs to another incarnation, and is ignored.

Gateways restart too, so after each write a node also sends its position to three volume servers, without delaying the reply. They keep it on their disks, where a rebuild of the metadata leaves it. The comparison after a restart asks all volume servers. A server replaces a position of another era only for a node that has read it, so one that returns late still halts the index.

**Rejected.** The metadata log as the witness: it usually shares the hosts and their snapshots, and a rebuild loses it. Waiting for the minority's journals: a running minority is a witness already, and an absent one may be lost, which the index must tolerate.

**Failed attempt.** Checking a log that is still empty. Running gateways then halted a newly restored index, which the system simulation found.

**No fix is possible** without a write to a second system before each answer, if no disk or process that is present has the position. These two executions then leave the same bytes on every disk that is present:

1. A gateway uploads the file of a PUT. Before it sends the command, the site loses power, and the minority of the index nodes stays down.
2. The same, but the majority's disks are copied at that moment. The command commits, the client gets 200, and the power fails before a volume server has synced the position. The majority starts on the copies.

The first must serve without the object, and no node can tell the second from it. The same holds for any later failure if the three volume servers stay down, and the archive lacks the command. A synchronous write would add a volume disk's fsync to every write, and make it depend on those servers.

**Tests.** `test/indexnode/witness_test.go` and `volume_witness_test.go`, `TestIndexPositionOutlastsAPowerLossAndARebuild`, `TestVolumeServersDetectARollbackThatTheArchiveMisses`. The remaining case is the expected failure in `TestRollbackOfUnarchivedWritesIsDetected`.

**Cost.** About 35 bytes in each request and result, and a read round when a node has not applied a newer era yet. While writes arrive, each node calls three volume servers up to 20 times a second, and those sync each disk once a second. After a restart of a majority, a silent volume server delays the index by 0.7 s. Time was not measured.

**Left to try,** by a model's review. Answer a write only after two of the three volume servers have synced its position. And after a restart of a majority, answer 503 until enough volume servers have answered to include one of them: their silence now counts as agreement.
