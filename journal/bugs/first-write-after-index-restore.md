# A running gateway's first write after a restore of the index failed

**Found by** a model tester of the name index.

**Symptom.** The first PUT after a short restore got 503 at once.

**Cause.** A restore ends every lease, but the gateway trusted its own for half of its duration. A batch that meets an expired lease cannot be repeated.

**Fix.** After a failed batch, or a result of another incarnation, writes wait in the queue while an empty batch renews the lease or finds it expired.
A write still gets 503 if it is the gateway's first call since the old index stopped, which is possible for up to 5 s.

**Failed attempts.** None.

**Test.** `TestFirstWriteAfterARestoreSucceeds` in `internal/index/indexclient`.

**Cost.** One round trip for the writes that follow a failed batch. Not measured.
