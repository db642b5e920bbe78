# An import trusted what one damaged replica said

**Found by** a model tester of the import, with one flipped bit on one of three replicas of SeaweedFS 4.18.

**Symptom.** In a chunk, 6 of 6 videos were stored corrupt. In a cookie or an index entry, 10 of 10 files got 404. The import exited with 0, and the guide erased the intact copies.

**Cause.** Chunks were read through the forwarding, and SeaweedFS checks a needle above 1 MiB only after its last byte. Any negative size counted as a delete.
A replica whose counts equalled the map's was never read, although nothing but the data has a checksum. A file that one vacuumed replica lacked was deleted.

**Fix.**
- The importer reads a chunk from an old server as it is stored, compares the ETag, and tries another server after a failure.
- Only the size -1 is a delete. An entry whose needle has another key applies to neither, and is refused unless another replica explains it.
- Every replica compares each of its needles with the map once. The history keeps the votes on keys that differ, and two replicas overrule one. The same holds for a file that a vacuumed replica lacks.
- `isRemovable` needs all replicas, also without forwarding. A replica with other files under the map's keys, or a vacuumed one with none of its files, is refused as another cluster's.

**Failed attempts.** Verifying in the volume server does not work, since the client resumes a failed read at its offset and keeps the bad bytes; that was seen by reading.
At first a vacuumed replica still deleted the file, and the others voted it back. The tester's variants showed that its next pass deleted it again, so the delete itself now needs two replicas.
Refusing every difference in content failed `FuzzMerge`: vacuums at different times give two versions equal counts. Content is now disputed only if the compression flag explains the difference.

**Remaining cases,** found by a second model tester, and tested in `internal/importer/ambiguity_test.go`:
- With two replicas, a vacuumed delete was undone if the outdated replica came first. The vacuumed one now refuses an imported file that it lacks, until two others have it.
- `rm` of a damaged id left a tombstone that deleted the intact copy by its key. A tombstone now applies to its cookie, unless its replica has had the other one. A key also stays disputed while an old server is stopped.
- A second cluster with other keys deleted the first one's files if it had the same path, and lost its own if the first had a vacuum. Both are refused. So a switched volume whose files were all deleted and vacuumed needs `--switch`.

**Not covered.** Types and times, which differ between intact replicas. The cookie of a volume with one replica. Forwarded reads, which return what SeaweedFS sends.

**Tests.** `TestOneFlippedBitChangesNoFile` damages each byte of a replica's two files in turn. The others are in `internal/importer/verify_test.go`, and `TestChunksOfTheOldClusterAreVerified`.

**Cost.** The second and third replica are each read once: whole for files under 1 MiB, and otherwise at both ends of each needle. Unmeasured.
