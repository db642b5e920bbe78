# `--deleted-since` changed expiries and versions

**Found by** a model tester of the backup.

**Symptom.** After `collection set --ttl 10s`, permanent files were saved again and expired. An overwritten version took the name of a damaged object. Lifecycle rules were those of the backup.

**Cause.** A ttl of 0 meant both "no expiry" and "that of the collection". Each state of the index was visited without regard to what a newer one had failed to save.

**Fix.** An admin can assign with an exact ttl, to which the collection's does not apply; the upload of a salvage uses that too. A name whose newest version is damaged, erased or expired is not taken by an earlier one, and a damaged state ends the search. The running bucket's rules decide the expiry.

**Test.** `TestDeletedSinceKeepsTheExpiryAfterTheCollectionsTTLWasLowered`, `TestDeletedSinceSavesNoOverwrittenVersion` and `TestDeletedSinceAppliesTheCurrentLifecycleRules`.

**Cost.** The command needs metadata nodes of this release.
