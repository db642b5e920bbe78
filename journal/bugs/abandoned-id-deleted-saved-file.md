# The Go client could delete a saved file under an id that it had abandoned

**Found by** a model that read the client. It needs an id that is issued twice, as by metadata nodes that [resume from snapshots of their memory](../../docs/guarantees.md#fault-model).

**Symptom.** The delete of an abandoned id was still being repeated when another upload was saved under that id. The client deleted that file if it had the same size,
and the abandoned content was streamed or exceeded 8 MiB. It also deleted its own later upload of the same content.

**Cause.** Such content cannot be read again, so the client compared only sizes. And it used every assigned id, even one that it was deleting.

**Fix.** The client computes the CRC-32C of such content while it sends it, and a content without a checksum matches no file. An assign that returns an id which the client is deleting is repeated.

**Not fixed.** Another client saves the same content under the id. If the replicas have stored the abandoned upload, they keep its record, so the disks and the log then equal those after a late commit of the abandoned upload, whose file must be deleted.
The first delete, for one `RetryTimeout`, and a delete that follows a 404 do not compare the content. That would need a delete which names its content, and is ordered against commits; both commute now.

**Tests.** `TestSavedFileUnderAnAbandonedIDIsNotDeleted`, `TestClientSkipsAnAbandonedIDThatIsIssuedAgain`. `TestEqualFileOfAnotherClientUnderAnAbandonedIDIsNotDeleted` expects the failure.

**Cost.** One CRC-32C over each streamed or long upload, and one lock for each assign call. Not measured.

**Left to try,** by a model's review. A check of the content before each repetition within the first `RetryTimeout` too.
