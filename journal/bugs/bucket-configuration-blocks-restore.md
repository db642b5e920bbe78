# One bucket with large rules stopped the restore

**Found by** a model tester of limits.

**Symptom.** With 170 KB of lifecycle rules and 120 KB of CORS rules in one bucket, the backup and its verification succeeded, and no restore did.

**Cause.** Each list is limited to one operation of the index, but the load sent all three in one row.

**Fix.** The load sends a row for each list, and from cluster version 5 on the index merges them. `backup verify` builds the operations of the load, and checks each as the index would.

**Test.** `TestRestoreLoadsEveryListOfALargeBucketConfiguration`.

**Cost.** The verification reads the rebuilt index once more; not measured.
