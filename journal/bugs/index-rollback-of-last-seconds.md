# A rollback of the index by its last seconds was undetected

**Found by** a model tester of the name index.

**Symptom.** A majority started on copies that lacked only unarchived commands. It denied an object whose PUT a running gateway had acknowledged.

**Cause.** Only the archive and the other index nodes witnessed the log, and [the archive](rolled-back-index-serves.md) is up to 5 s behind.

**Fix.** Each result has the log's position, and a gateway sends the last one with every request. A node whose log lacks it halts. A position from before a restore belongs to another incarnation, and is ignored.

**Failed attempt.** Checking a log that is still empty. Running gateways then halted a newly restored index, which the system simulation found.

**What remains.** No running process has seen the lost commands. These two executions then leave the same bytes on every disk that is present:

1. A gateway uploads the file of a PUT. Before it sends the command, the site loses power, and the minority of the index nodes stays down.
2. The same, but the majority's disks are copied at that moment. The command commits, the client gets 200, and the power fails before the next segment. The majority starts on the copies.

The first must serve without the object, and no node can tell the second from it. Only a write to a volume disk before each answer would separate them, and a restore of that disk has the same effect again.

**Tests.** `test/indexnode/witness_test.go`. The remaining case is the expected failure in `TestRollbackOfUnarchivedWritesIsDetected`.

**Cost.** About 35 bytes in each request and result, and a read round when a node has not applied a newer era yet. Time was not measured.

**Left to try,** as a second model's review found by reading. A position that is committed to the metadata log or to a volume before each answer would be a witness. Rolling that back too is outside the fault model.
