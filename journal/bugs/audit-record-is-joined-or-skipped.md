# An audit record was joined to a torn one, or skipped

**Found by** a model tester of collections and tokens, and by a model's reading of the manual.

**Symptom.** After a full disk and a restart, the next record continued the torn line, so a delete had no line of JSON. A record that standard error refused was lost.

**Cause.** Only the memory of the process knew of the torn line. A failed write discarded its records, although their requests continued.

**Fix.** Each append to the file first reads its last byte, and ends an incomplete line. It also syncs the directory of a new file. Records that standard error refuses are kept, up to 16 MiB, and precede the next one.

**What remains.** Without `audit-log`, a process that ends while its standard error is blocked or failing loses the waiting records. To refuse the deletes instead would make every node depend on the [reader of its log](log-reader-stops-node.md).
With `audit-log`, no request proceeds without its synced record.

**Tests.** `TestRecordAfterARestartStartsANewLine` and `TestStreamWritesSkippedRecordsOnceItWorksAgain` in `internal/process/audit`.

**Cost.** Two more system calls for each batch of records. Not measured.
