# A host of release 0.4.0 kept the erasures of a withdrawn run

**Found by** a model tester of the backup, by reading the code.

**Symptom.** In a shared backup, the second run after a mass delete could commit the erasures of the first.

**Cause.** Release 0.4.0 writes its erasures to the progress, and reads them back in the next run.

**Fix.** A range's result says whether it has only its own erasures. If not, the coordinator compares each volume's oldest retained delete with the previous manifest, and fails if it is gone too early.

**Test.** `TestFollowerOfRelease040CannotKeepTheErasuresOfAnEarlierRun`.

**Cost.** Such a backup fails until that host is upgraded.
