# The tombstones of a second old cluster deleted the first one's files

**Found by** a model tester of the operator's tools.

**Symptom.** Volume 1 of two SeaweedFS clusters was imported. The second had deleted the files under the shared keys. The import exited with 0, and 40 of 40 files of the first got 404.

**Cause.** The check of a replica's origin sampled only keys without a delete, so it compared nothing. It also let a single differing key pass.

**Fix.** It compares the deleted and overwritten needles too, and refuses a replica in which none agrees and any differs.

**Test.** `TestTombstonesOfAnotherClusterDeleteNoFile`.

**Cost.** A replica whose only imported key was deleted, vacuumed and used again needs `--switch`.
