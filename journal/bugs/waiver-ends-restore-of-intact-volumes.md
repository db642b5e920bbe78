# A waiver during a restore gave up intact volumes

**Found by** a model tester of the operator's tools.

**Symptom.** After the loss of two disks during a restore, `admin accept-loss` listed every volume in progress, also those without a lost disk. Their waiver ended their restore, so each pending file got 404, although the backup had it.

**Cause.** A restore marks its volumes with `MayLackFiles`, as a rebuild does, and every waiver clears that mark.

**Fix.** A volume in progress whose remaining initial voters can take uploads is not listed as incomplete, and a waiver leaves it unchanged. If it waits for another reason, the waiver is refused.
The waiver of a volume without any disk never returned, since the log refuses a seal and a drop during a restore. It now ends the restore of that volume, and refuses the drop until the whole restore has finished.

**Test.** `TestWaiverEndsTheRestoreOfAVolumeOnlyAfterTheLossOfTwoDisks`.

**Cost.** None.
