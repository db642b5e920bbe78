# An outage of the index ended a backup's hold

**Found by** a model's reading of the documented limits.

**Symptom.** After three minutes without a majority, the renewal of a hold got `NO_SUCH_HOLD`, which fails the backup.

**Cause.** The first reports after the outage moved the log time past the hold's expiry, before any renewal could commit.

**Fix.** From cluster version 5 on, one step of the log time takes at most 15 s from a hold.

**Test.** `TestHoldOfABackupOutlastsAnOutageOfTheIndex`.

**Cost.** The hold of a killed backup lasts up to two minutes beyond an outage.
