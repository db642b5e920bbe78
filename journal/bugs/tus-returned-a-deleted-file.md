# A repeated tus upload succeeded with the id of a deleted file

**Found by** a model tester of public bug reports.

**Symptom.** A user uploaded a file, deleted it and selected it again. The client resumed the old upload, and reported a success without sending a byte.

**Cause.** A finished row was reported without a look at its file.

**Fix.** Each later `HEAD` or `PATCH` reads the state of the file. It gets 404 if that is gone, and a retryable error if that is unknown.

**Failed attempts.** None.

**Tests.** `TestUploads/deleted_file` in `test/tus`.

**Cost.** One read of the file for each such request. Not measured.
