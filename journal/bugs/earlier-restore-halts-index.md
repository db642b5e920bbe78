# A node of an earlier restore halted the index

**Found by** a model tester of the name index.

**Symptom.** A restore was repeated with the same point while a host was down. When that returned with its directory, all five nodes halted.

**Cause.** Both restores have one identity. Their logs exchanged votes, so each side had to halt when it saw the other's history.

**Fix.** In a restored index, each message of the log carries the incarnation of its sender's history, and those of another are dropped. A node halts only if it is not confirmed and the other side is.

**Failed attempt.** Sending before the write-ahead log is applied, when the incarnation is still unknown. The majority then stopped committing. Those first messages are now dropped.

**Test.** `TestNodesOfAnEarlierRestoreHaltAlone`.

**Cost.** Nine bytes in each message of a restored index. Time was not measured.
