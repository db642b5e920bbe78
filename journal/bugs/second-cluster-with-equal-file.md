# One equal file let a second old cluster pass for the first

**Found by** following the lead of a model tester of the operator's tools.

**Symptom.** Two volumes with one id had the same content under their first key. The second was accepted, and its tombstones deleted files of the first.

**Cause.** The check of a replica's origin ended at the first equal checksum, which was meant for a damaged cookie.

**Fix.** Only an equal cookie proves the origin. A key with equal content and another cookie is skipped.

**Test.** `TestAnotherClusterWithOneEqualFileIsRefused`.

**Cost.** The check reads the content of each needle whose cookie differs.
