# Forwarded deletes get 503 before the finalize (open)

**Found by** a model tester of the import.

**Symptom.** During an upgrade from 0.2.0, 20 of 20 forwarded deletes got 503: beside metadata nodes of 0.2.0, after 4,096 deletes in a volume, and after a rollback once that volume was read-only. 0.2.0 gives 202.

**Cause.** A delete [gets 202 only with a record](unrecorded-deletes-before-finalize.md), and version 2 has room for 4,096.

**Rejected,** from the code and without a prototype. A further empty part for each 4,096 records: 0.2.0 copies one state to all parts with its next command, so a rollback would erase the acknowledged records.
A longer list: 0.2.0 refuses that command when it replays the log, so its state would diverge. A 202 without a record: an import may undo it, which is worse than a 503.

**Test.** `TestForwardedDeletesSucceedBeforeTheFinalize` in `internal/imported` is an expected failure.
