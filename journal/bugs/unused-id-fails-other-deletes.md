# On full disks, the delete of an unused id failed other deletes

**Found by** a model tester of the storage engine. No release has the bug.

**How it showed.** With two full disks and the third server down, 248 of 800 deletes of saved files got 503 while ids that were never uploaded were deleted too.

**Cause.** Deletes share their calls to a replica. A full disk answers the whole call with `NotFound` if it has no record for one key, so the other tombstones did not count.

**Fix.** Such a call is repeated for each file, as after `Misdirected`. No other code of that procedure concerns a single file.

**Test.** `TestRefusedTombstoneFailsNoOtherDelete`.

**Cost.** One more call for each file of such a batch.
