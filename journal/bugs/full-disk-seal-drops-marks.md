# A seal on a full disk dropped the commit marks beside an empty index

**Found by** a model tester of [an earlier fix](rebuild-misses-file-with-corrupt-headers.md).

**Symptom.** Two disks were full at a seal, and later had a corrupt record header. After a rebuild without the third replica, the saved file got 404.

**Cause.** `PersistKeys` returned success when the index found no space, so the verification replaced the marks.

**Fix.** It returns the error, and the replica is then verified with its marks. To skip the verification instead would make the drain of a full disk wait for a comparison.

**Test.** `TestReplicaThatIsSealedOnAFullDiskKeepsItsMarks`. On real ext4, the files get 503 until the third replica returns, and then 200.

**Cost.** Such a replica keeps its marks for good.
