# A finished import dropped the deletes that returning replicas repeated

**Found by** a model tester of the import.

**Symptom.** Replicas returned after a rebuild and `admin finish-import`. After `--undo`, a pass brought 20 of 20 deleted files back.

**Cause.** A finished import acknowledges a delete without a record, so the replica removed its only copy.

**Fix.** A repeated delete is marked, and recorded even then. At cluster version 2 it fails instead, so the replica keeps it and tries again.

**Also examined.** A repeated delete in a switched volume whose map lacks the file had the same fault, and is recorded too.

**Test.** `TestFinishedImportKeepsTheDeletesOfReturningReplicas` in `test/imports`.

**Cost.** A request field of cluster version 3.
