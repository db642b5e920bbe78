# A confirmation erased files that no backup had reported

**Found by** a model tester of the backup.

**Symptom.** While one mass delete was pending, no run named a second. `--confirm-erasure` then erased 300 of 300 unreported files. An interrupted run with that flag made the next run, without it, erase 200 of 200.

**Cause.** The manifest kept only the first reason, and a confirmation cleared all counts. A run's progress had the records from which it had erased files.

**Fix.** The manifest lists every cause, and a confirmation ends only those. Progress has no record that gives up files. A run that finds a cause after it has erased files builds its manifest again, without erasure.

**Test.** `TestConfirmationCoversOnlyReportedDeletes`, `TestFailedRunErasesNothingThroughTheNextOne`.

**Cost.** A resumed run repeats its erasures, and the run that finds a cause lists the volumes twice; not measured.
