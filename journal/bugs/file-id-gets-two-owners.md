# A file id got two owners in the index

**Found by** a model's reading of the documented limits.

**Symptom.** Restored metadata assigned the id of an object again. The second claim was released, and its garbage deleted the object's file.

**Cause.** A claim was compared only with those of its own lease. No row leads from a file to its owner.

**Fix.** From cluster version 5 on, a bitmap marks each key from its claim, or its load from a backup, until its file is deleted. A claim of a marked key fails, so nothing is uploaded to it.

After the finalize, one node reads all rows once, and marks the earlier files.

**Tests.** `TestReleaseOfAReissuedIDKeepsTheFileOfItsFirstOwner`, `TestIDFromBeforeTheFinalizeGetsNoSecondOwner`, `TestFileIDHasOneOwnerUntilItsFileIsDeleted`, `TestLoadedFileCannotBeClaimed`.

**Cost.** A row of up to 128 bytes for 1,024 keys, which each claim and each removal of garbage rewrites. Time was not measured.
