# A rebuild forgot the reserved ids and the forwarding

**Found by** a model, while it fixed [the ids of a second recovery](second-recovery-ids.md).

**Symptom.** After `admin recover`, the ids of SeaweedFS got 503, and could not be reserved again.

**Cause.** The settings reached a catalog only inside a changed volume. A disk without a writable volume never got them.

**Fix.** Each heartbeat response has the settings, and each catalog stores a new revision. Every source of a recovery reports its newest.
Putting them in the history position was rejected: that is part of every `Sync` call.

**What remains.** A rebuild lacks a change if no metadata node survives, and every present server stopped within a second of it.

**Test.** `TestRecoveryKeepsImportSettingsThatChangedNoVolume` in `test/fencing`.

**Cost.** The masters' URLs in each heartbeat response, and a catalog field of cluster version 3. Unmeasured.
