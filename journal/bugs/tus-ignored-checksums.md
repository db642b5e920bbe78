# tus ignored `Upload-Checksum`, and a 503 to `HEAD` restarted uploads

**Found by** model reviewers of the manual and of assumptions about clients.

**Symptom.** A chunk with a wrong checksum was saved. After a 503 to `HEAD`, tus-js-client began again at byte 0.

**Cause.** tusd ignores the headers of extensions that it lacks. tus-js-client creates a new upload after every failed `HEAD` but one with 423.

**Fix.** Checksums and conditions get 400. A `HEAD` gets 423 instead of 503.

**Failed attempts.** None. A file can still [join two contents](tus-joined-two-contents.md).

**Tests.** `TestUploads/ignored_headers` and `TestHeadInAnOutageMakesClientsWait` in `test/tus`.

**Cost.** A client that sends checksums must turn them off.
