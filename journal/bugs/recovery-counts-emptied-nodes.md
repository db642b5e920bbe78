# `admin recover` counted emptied nodes as having a log

Found by a model tester of the commands and clients.

**Symptom.** With three of five metadata nodes on empty directories, the plan said "Metadata nodes with a log 5".

**Cause.** An emptied node copies the log of a survivor, and then has a position, although it cannot vote.

**Fix.** The count omits the nodes that are recovering. Their copies remain evidence for the rebuild. An absent node was never counted: the command refuses to run.
Another model tester found that this also omitted nodes that were restored from a backup, which are recovering too. The plan now counts both kinds in a row of their own.

**Tests.** `TestRecoveryPlanCountsNoEmptiedNode`.

**Cost.** None.
