# Uploads that waited for space failed those of other collections

**Found by** a model tester of request histories.

**Symptom.** One collection got 507 for lack of a volume. With 30 such submits of 2 MiB a second, the gateway refused uploads to a collection that had room.

**Cause.** `Upload` repeats an assign that gets 507 for the retry timeout, and keeps the content in memory. A 507 is an answer, so no circuit breaker limited that memory.

**Fix.** Such an upload returns its 507 at once while the gateway has used the share of memory for failing requests.

**Test.** `TestUploadWaitsForSpaceOnlyWhileMemoryIsFree`.

**Cost.** Short of memory, a gateway does not hide a 507 that would have ended within seconds.
