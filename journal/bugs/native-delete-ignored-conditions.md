# A native DELETE ignored a condition that it could not parse

**Found by** a model tester of the clients.

**Symptom.** With a false `If-Unmodified-Since` in the zone `-0000` or in RFC 3339, 10 of 10 files were deleted. So was a file with an empty `If-Match`, or with its unquoted ETag in `If-None-Match`.

**Cause.** `http.ServeContent` evaluated the headers, and it skips a malformed one.

**Fix.** A delete uses the parsers of the S3 port, which are now in `httpapi`. Any other date or `If-None-Match` gets 400, and so does a date for a file without a modification time. Reads are unchanged.

**Failed attempt.** The shared parser at first removed the quotes before it looked for the wildcard, so `If-Match: "*"` deleted the file, as a model tester of the fix found. Only the S3 port accepts that form.

**Tests.** `testConditionalDelete` in `test/frontdoor`.

**Cost.** A client that sends a malformed condition must correct or omit it.
