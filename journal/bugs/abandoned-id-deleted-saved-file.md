# The Go client could delete a saved file under an id that it had abandoned

**Found by** a model that read the client. It needs an id that is issued twice, as by metadata nodes that [resume from snapshots of their memory](../../docs/guarantees.md#fault-model).

**Symptom.** The delete of an abandoned id was still being repeated when another upload was saved under that id. The client deleted that file if it had the same size,
and the abandoned content was streamed or exceeded 8 MiB. It also deleted its own later upload of the same content. Within the first `RetryTimeout`, and just after a read that got 404, it deleted any content.

**Cause.** Such content cannot be read again, so the client compared only sizes. And it used every assigned id, even one that it was deleting. Only the client compared the content, and not before each attempt.

**Fix.** The client computes the CRC-32C of such content while it sends it, and a content without a checksum matches no file. An assign that returns an id which the client is deleting is repeated.
The delete names the size and the checksum. Before each attempt to commit it, the volume server reads the id, and refuses if that is saved with other content or the read fails. So a request that a network or a paused server has delayed is checked too.

**Not fixed.** Another client saves the same content under the id. If the replicas have stored the abandoned upload, they keep its record, so the disks and the log then equal those after a late commit of the abandoned upload, whose file must be deleted.

Or other content is committed between the server's read and its commit of the tombstone. Commits and deletes commute, so the log cannot refuse either. Two replicas would first have to promise to vote for no other content, which adds a state to every upload's vote; not built.
Deleting only a proven content instead would keep the file of every abandoned upload that commits late, within the fault model.

**Tests.** `TestSavedFileUnderAnAbandonedIDIsNotDeleted`, `TestClientSkipsAnAbandonedIDThatIsIssuedAgain`, `TestEveryDeleteOfAnAbandonedIDNamesItsContent`, `TestDeleteThatNamesItsContentKeepsAnyOther`, `TestDeleteThatNamesItsContentFailsWithTheRead`. `TestEqualFileOfAnotherClientUnderAnAbandonedIDIsNotDeleted` expects the failure.

**Cost.** One CRC-32C over each streamed or long upload, one lock for each assign call, and one read for each abandoned id. Not measured. An abandoned id whose read gets 503 keeps its space until that ends, or its replicas show whose content it has.
