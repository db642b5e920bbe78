# The status was healthy while a drop without a secret gave a volume 503

**Found by** a model tester of [an earlier fix](drop-without-secret.md), which caused it.

**Symptom.** All reads of the volume got 503, and `smalti status --check` passed.

**Cause.** Only the memory of the volume servers had that state.

**Fix.** Each such replica that has files counts in its disk's `unknown_bytes`, so the status fails with "Disks with drops or files that the metadata lacks". Deleting the files or moving the reporter ends that.

**What remains.** After the move, the reporter's catalog still has the drop, so another rebuild with that disk gives the volume 503 again. A rebuild without it serves the files.
We did not make the move remove that entry: a server cannot tell an operator's move from an automatic one, which would then erase the only evidence of the deletes.

**Tests.** `TestStatusReportsADropWithoutASecretWhileItsFilesGet503`, and the expected failure `TestFilesThatAMoveKeptAfterADropWithoutASecretOutlastAnotherRecovery`.

**Cost.** One more pass over the replicas in each heartbeat.
