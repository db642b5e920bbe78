# The client did not delete an abandoned id whose read got 503

**Found by** a model tester of the known issues.

**Symptom.** After an outage and a restart of the metadata nodes, a running client left the copies of three failed uploads.

**Cause.** A repeated delete first [reads the id](abandoned-ids-stay-live.md). That read gets 503 until the id is deleted, because its commit may have been lost.

**Fix.** After that refusal, the client asks the servers of its assign for the size and checksum of their copies, including retired replicas.
It deletes the id if none has another content, and either two have its own, or one has it and all answer.
Deleting without that evidence was rejected: restored metadata can issue the id of a saved file again.

The 503 of an id that another caller has abandoned remains, since such a copy equals a saved file whose commit was lost. `smalti status` now names `smalti rm` beside the bytes of failed uploads.

**Test.** `TestAbandonedIDIsDeletedWhileItsReadIsUndecided`.

**Cost.** Three calls in each round of such an id. Servers of release 0.4.0 do not answer them, so the delete waits for their upgrade.
