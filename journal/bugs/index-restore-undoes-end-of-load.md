# An index restore left the load of a backup unfinished

**Found by** a model tester of the operator's tools.

**Symptom.** The index was restored from a point just before the end of `smalti restore`. All objects got 503, while a repetition and `status --check` exited with 0.

**Cause.** Once the metadata had finished the restore, neither read the state of the index.

**Fix.** A repetition finishes the load, and fails if the index lacks it altogether. The status reports an unfinished load. A wait for the archive would not cover an older restore point.

**Test.** `TestRepeatedRestoreFinishesALoadThatTheIndexHasLost`.

**Cost.** A repetition after the end needs the index, if the backup has buckets. Not measured.
