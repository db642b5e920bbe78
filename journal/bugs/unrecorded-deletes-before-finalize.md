# Before cluster version 3, an import could undo a forwarded delete

**Found by** a model tester of the import. The [first fix](forwarded-deletes-return.md) left it open until `admin finalize`.

**Symptom.** At cluster version 2, a delete that SeaweedFS accepted, or answered with 404, got 202 without a record. The import brought the file back if SeaweedFS had lost the delete, or could not read the file.

**Cause.** Version 2 has room for 4,096 records of a volume, and with a metadata node of 0.2.0, thousands of them stop the volume servers.

**Fix.** A forwarded delete gets 202 only with a record. Where none can be made, it gets 503 with the remedy: the list is full, or a metadata node runs 0.2.0.
A volume server asks the nodes for their versions at most once a second, and only for deletes at version 2.

**What remains.** A volume server that still runs 0.2.0 has the bug. Beside a metadata node of 0.2.0, the 404 for a key that a completely imported volume lacks is not recorded.

**Test.** `TestForwardedDeleteSucceedsOnlyWithARecord` in `internal/imported`.

**Cost.** [Those 503s](deletes-fail-before-finalize.md), for deletes that 0.2.0 accepts. After a rollback, a full list also fails the deletes that a read-only old volume refuses, until its switch.
At version 2, a silent metadata node delays some deletes by 0.2 s.
