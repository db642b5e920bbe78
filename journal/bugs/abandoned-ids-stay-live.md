# Abandoned ids stayed live after an outage

**Found by** a model tester of the commands and the Go client.

**Symptom.** After a client was cut off for 25 s, 22 to 40 files were live whose ids `Upload` had never returned.

**Cause.** Each delete was tried for one retry timeout, within the outage that had caused it.

**Fix.** It is repeated until it succeeds or the client closes. A long outage can end with a rebuild of restored metadata, after which the id may be another upload's.
So each later round first reads the file's size and checksum, and deletes only this upload's content, or an id without any.

**Test.** `TestAbandonedIDIsDeletedAfterALongOutageUnlessItHasOtherContent`.

**Cost.** A checksum of up to 8 MiB for each abandoned id, and up to 16,384 retrying goroutines during an outage.
