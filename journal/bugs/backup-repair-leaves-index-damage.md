# A repair left a damaged object of an earlier state of the index

**Found by** a model tester of the backup.

**Symptom.** `--repair 0` exited with 0, and `backup verify` kept failing.

**Cause.** The repair copied only the current files of the archive.

**Fix.** It also reads the earlier files, and removes the damaged ones with the states that need them.

**Test.** `TestRepairRemovesOnlyTheEarlierPointsThatNeedADamagedFile`.

**Cost.** A repair reads those files; not measured.
