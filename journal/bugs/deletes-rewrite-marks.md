# Deletes got 503 while the catalog rewrote its commit marks

**Found by** a model tester of the fixes for [undone deletes](rebuild-undoes-deletes.md) and [unproven content](unproven-content.md). No release had it.

**Symptom.** With 9 million files in writable volumes and no fault, 10 of 2,000 deletes got 503, and each server wrote 423 MB for them.

**Cause.** Each synced delete counted as an obsolete entry, and 256 of them caused a rewrite, whatever the number of marks. The rewrite held the mutex that
a delete's sync needs. All replicas see the same deletes and seals, so they stalled together.

**Fix.** The marks count towards the live size of the file. That alone leaves the same stall after a seal, so a rewrite with many marks also runs in the background:
it writes a temporary file without the mutex, and takes the mutex only to copy the frames that were appended meanwhile, and to rename.

**Elsewhere.** Listing and dropping the marks scanned them all under the mutex that reads take. The first now locks for one page at a time, and the second uses a count.
A rewrite after damage still blocks the syncs, but only those of one replica.

**Tests.** `TestFewDeletesDoNotRewriteManyMarks` and `TestSyncsContinueDuringACompaction` in `internal/catalog`.

**Cost.** One more fsync for each background rewrite. The format is unchanged.
