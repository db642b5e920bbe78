# A file that a rebuild kept got 404 just after it

**Found by** `TestRecoveryKeepsAFileThatOnlyADivergedHistoryDeleted`, which failed in 3 of 12 runs.

**Symptom.** After `admin recover --yes` had kept a [disputed file](reissued-id-delete.md), the server with the void tombstone answered 404 until it learned of the rebuild.

**Cause.** A read trusted a tombstone in memory without a barrier, although a rebuild can void one.

**Fix.** That 404 follows a barrier too. On real processes, reads just after the command got 404 in 11 of 32 runs before the fix, and in none of 32 with it.

**Also examined.** In 32 such runs each, no upload got 410, and no delete got 202 without taking effect. `TestTombstoneGivesNo410WithoutTheMetadataNodes` passed without a change.

**Tests.** That test, and `TestTombstoneGivesNo404WithoutTheMetadataNodes`.

**Cost.** A read of a deleted file waits for a shared `Sync`, and gets 503 without a metadata majority, like any other read. The delay is not measured.
