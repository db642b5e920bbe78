# A disk that kept a failed write voted "no space"

**Found by** a model tester of the storage engine, by reading.

**Symptom.** A write and the truncation that revokes it both failed with ENOSPC on three replicas. The upload got 507, although the written bytes stayed in the logs, where a restart indexes every complete record.

**Cause.** The failed truncation took the disk out of service, but the vote came from the error of the write. The disk's error also wraps its cause, so later uploads got the same vote.

**Fix.** Only a disk that is in service votes "no space". Otherwise the vote is "unknown", and the upload gets 503.

**Tests.** `TestUploadGets507OnlyIfItsRecordsAreRemoved`. It checks the status, and does not replay the log.

**Cost.** None.
