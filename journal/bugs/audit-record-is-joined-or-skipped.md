# An audit record was joined to a torn one, or skipped

**Found by** a model tester of collections and tokens, and by a model's reading of the manual.

**Symptom.** After a full disk and a restart, the next record continued the torn line, so a delete had no line of JSON. A record that standard error refused was lost.

**Cause.** Only the memory of the process knew of the torn line. A request continued although standard error had not accepted its record.

**Fix.** Each append to the file first reads its last byte, and ends an incomplete line. It also syncs the directory of a new file.
With either output, a delete or an admin command gets 503 unless its record is written. Records that standard error refuses are kept, up to 16 MiB, and precede the next one. A shutdown writes them, or fails.

**Failed attempts.** Requests continued while their records waited in memory. Those were lost when the process ended. A gateway has no disk for them.

**What remains.** Files expire on time whatever the output does, so an expiry can lack its line.

**Tests.** `TestRecordAfterARestartStartsANewLine`, `TestStreamWritesSkippedRecordsOnceItWorksAgain` and those of `blocked_stream_test.go` in `internal/process/audit`.

**Cost.** Two more system calls for each batch of records. Not measured. A node refuses deletes and admin commands while [its log has no reader](log-reader-stops-node.md), unless it has `audit-log`. Uploads, reads, heartbeats and the status continue.
