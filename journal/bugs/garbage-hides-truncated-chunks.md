# Garbage hid a truncated chunk file

**Found by** a model tester of request histories.

**Symptom.** A stopped server lost the last 8 MiB of a `.chunks` file that had 12 MiB of garbage. The file was not fetched again, and `status --check` exited with 0.

**Cause.** A start compared only the sum of the live chunks with the file's length.

**Fix.** It also reads the headers of the last 16 chunked files of each segment. If a chunk is beyond the end, all chunked files are verified.
Reading every header was rejected: that is up to 2 million seeks at each start of a 16 TB disk.

**Second case.** If 16 uploads had all their chunks before the lost range, and ended after every file in that range, only a read or the scrub found the loss.
From cluster version 3 on, each checkpoint stores the highest end of a chunk in the index's header. If the chunk file is shorter, or an earlier segment has chunks too, a start reads every header.
On real processes, the truncated file was then fetched again after the start, where it had waited for the scrub.

**What remains.** That watermark does not cover the files that were indexed before the finalize, until a compaction or a later long upload to their volume.

**Failed attempt for that.** A start read every header of a replica without a watermark. That found the truncation. But an intact replica of 200 chunked files took 200 reads in place of 16, at each of three starts, because
cluster version 2 cannot store the result. Those reads are not throttled, and precede the replica's repair, so every restart would delay the third copies. It was not kept.
No cheaper check is exact: the data of earlier releases has the locations of chunks only in the headers, and any unread one may name the last chunk.

**Tests.** `TestGarbageDoesNotHideATruncatedChunkFile`, `TestLateCommitsDoNotHideATruncatedChunkFile`.

**Cost.** Up to 16 small reads for each segment with chunks, in the background after a start. Unmeasured. The index's header has 16 more bytes.
