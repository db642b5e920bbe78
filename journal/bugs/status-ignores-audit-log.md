# The status was healthy while the audit log refused all deletes

**Found by** a model tester of the audit log.

**Symptom.** With standard error closed on all nodes, deletes and admin commands got 503, and `status --check` exited with 0.

**Cause.** Only a metric counted the failures.

**Fix.** Each node and gateway reports a failed or blocked write to the status, and repeats a failed one by itself. It stays ready, since uploads and reads work.

**Failed attempts.** None.

**Tests.** `TestAuditLog`, `TestProblemLastsUntilARecordIsWritten`, `TestBlockedOutputIsAProblem`.

**Cost.** One attempt to write every 2 s, or for each status, while the output fails. Not measured.
