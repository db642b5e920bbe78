# A sealed part hid an absent later one

**Found by** a model tester of the import.

**Symptom.** A rebuild with `--accept-loss` saw only the sealed first part of a volume. The second had the switch and the tombstones. The importer copied the volume again, and 20 of 20 deleted files returned for good.
After `admin finish-import`, 40 of 40 live files of such a volume got 404.

**Cause.** Only the newest part is certain to have the last state. The doubt after a rebuild covered only volumes without any part, or with an unsealed one.

**Fix.** While a rebuild may lack a part, importers refuse every volume, and one that is not switched gets 503, except for its recorded deletes. A complete rebuild or `--declare-loss` ends that.

**What remains.** Cluster version 2 has no command that could end the doubt, so there `--accept-loss` counts as the declaration.

**Test.** `TestSealedPartDoesNotHideAnAbsentLaterPart` in `test/imports`.

**Cost.** After a rebuild without two servers, all forwarded volumes are unavailable until the operator acts, not only those without a part.
