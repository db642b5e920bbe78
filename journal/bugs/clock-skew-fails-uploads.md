# A clock skew of 4 minutes failed uploads before their expiry

**Found by** a model tester of clocks.

**Symptom.** During a routine seal, an upload got `sealed` long before `expiresAt` if the gateway's clock was slow, or that of the assigning node was fast.

**Cause.** The gateway buffered until the token's expiry by its own clock, and no replica knew of the upload. `expiresAt` came from one node's clock.

**Fix.** The gateway announces every upload that lasts a second. `expiresAt` and the upload tokens use the median of the metadata nodes' clocks.

**Test.** `TestBufferedUploadIsAnnouncedLongBeforeItsExpiry`, `TestIDsExpireByTheClocksOfAMajority`.

**Cost.** A timer for each upload at a gateway, and periodic calls for those that last over a second. Not measured.
