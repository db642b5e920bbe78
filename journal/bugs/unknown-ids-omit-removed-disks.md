# The status did not say that skipped ids wait for a removed disk

**Found by** a model tester of the rebuild, on real processes.

**How it showed.** After a restart of the metadata and the removal or replacement of a disk, `status --check` kept failing, so the runbooks' loops did not end. The problem named only absent servers and the declaration of loss.

**Cause.** Skipped ids wait for every disk that may have such a volume, including a removed one whose wipe is not confirmed.

**Fix.** The problem names `admin confirm-wiped` if that can end it. The runbooks for a disk and for a lost majority stop at that problem, and link to its remedies.

**Remaining.** After a second restart, a disk that was removed before the first is awaited too, since the state does not record that order.

**Tests.** `TestUnknownVolumeProblemNamesTheRemedyThatApplies`. `TestSkippedVolumeIDsAwaitNoDiskThatWasRemovedBeforeTheRestart` expects the remaining failure.

**Cost.** Not measured.
