# A replay restored refused and discarded uploads

**Found by** model testers of the storage engine and of the operator's tools.

**Symptom.** An upload got 503 or 507, and its id was then saved with other content. After a restore or one corrupt byte, a replica served the refused bytes with 200.
After a seal, a crash and a rebuild of the metadata, one id had a different content on each replica.

**Cause.** Memory freed a key whose record was still valid in the log: after a batch whose write or sync had failed, and after `Discard`, which changed only the index.

**Fix.** A failed batch durably truncates the log to its start before it answers, or else fails the disk. The tail does not move back, since the journal needs each range
to be appended once. `Discard` overwrites the record's marker, syncs, frees the key and saves a checkpoint, all before the replica is marked as verified.
Rejected: a tombstone for a discard, which a rebuild of the metadata would take for a delete.

**Also examined.** A journal frame whose sync cannot start now fails the disk. Content that repair replaces already has a pinned digest.
Records that 0.2.0 has left stay in a log until its next compaction.

**Tests.** `TestReplayDoesNotRestoreARefusedUpload` and `TestReplayDoesNotRestoreADiscardedFile`.

**Cost.** One sync after a failed batch; a read and a write for each discarded file. No format change.
