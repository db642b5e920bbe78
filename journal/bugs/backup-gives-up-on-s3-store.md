# A backup failed on ordinary S3 stores

**Found by** model testers of the backup and of public bug reports.

**Symptom.** A restart of the store failed a run after 2 to 6 s. A mock of an HTTPS store without checksum trailers refused every write.

**Cause.** The SDK's delays start at 50 ms, and over HTTPS it sends its checksum in a trailer.

**Fix.** Explicit delays that span 70 s, and a `Content-MD5` header.

**Test.** `TestS3RetriesOutlastARestartOfOneMinute`, `TestS3WriteHasAChecksumAndNoTrailer`.

**Cost.** An MD5 instead of a CRC-32 of each write; not measured. A wrong endpoint fails after 70 s.
