# An immediate seal made a saved file get 404 after an undetected restore

**Found by** a model, from the documented limits.

**Symptom.** The metadata was restored to just before a commit, and no disk had a later position or the commit mark. After `admin seal --immediate`, the file got 404, also on real processes.
`admin move --immediate` seals too.

**Cause.** The replicas repeat such an upload only until the seal. A routine seal waits for them, and an immediate one did not.

**Fix.** For a volume that was open at the last restart of a majority, `--immediate` skips only the lifetime of the assigned ids. It waits up to 6 s for the record of the restart, the
volume's confirmation and the end of its uploads, and then fails with the cause. `admin recover --declare-loss` ends that rule with the other doubts about the restart.

The first version still gave 404 in some runs. A replica announces its repeats when it loads the file states of an unconfirmed volume, and took any confirmed count but 0 for a confirmation.
A response that spans the record of the restart has the previous count. The replica now compares the two counts.

**Tests.** `test/fencing/immediate_seal_test.go`, and `TestUndetectedRestoreErasesNoFileAndRepeatsNoID` on real processes. That test and `TestFileWhoseCommitWasLostIsNotErased` had used
the bug to lose a commit for good, and now declare a loss first. `TestRestoredMetadataAnswersNothingForAVolumeWhoseWitnessesAreDown` can no longer seal its volume, so
`TestCopiesOfASealedVolumeDoNotReplaceItsWitnesses` has that case.

**Cost.** In such a volume, an immediate seal takes about 3 s just after the restart. It fails during a long upload, and while a replica's server is silent and a routine seal would wait for it.
No format change. [Other cases remain](undetected-restore.md).
