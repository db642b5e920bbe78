# An audit record was joined to a torn one, or skipped

**Found by** a model tester of collections and tokens, and by a model's reading of the manual.

**Symptom.** After a full disk and a restart, the next record continued the torn line, so a delete had no line of JSON. A record that standard error refused was lost.

**Cause.** Only the memory of the process knew of the torn line. A failed write discarded its records, although their requests continued.

**Fix.** Each append to the file first reads its last byte, and ends an incomplete line. It also syncs the directory of a new file. Records that standard error refuses are kept, and precede the next one.
Once 16 MiB wait, further deletes and admin commands get 503; at first their records were dropped. A shutdown writes the waiting records, or fails.

**What remains.** Without `audit-log`, a process that ends while its standard error is blocked or failing loses the waiting records, and expiry continues without records beyond 16 MiB. A gateway has no disk for them. To refuse every delete whose line is late would make every node depend on the [reader of its log](log-reader-stops-node.md).
With `audit-log`, no request proceeds without its synced record.

**Tests.** `TestRecordAfterARestartStartsANewLine`, `TestStreamWritesSkippedRecordsOnceItWorksAgain` and those of `blocked_stream_test.go` in `internal/process/audit`.

**Cost.** Two more system calls for each batch of records. Not measured. A node whose log has had no reader for 16 MiB of records refuses deletes until it has one again, or restarts.
