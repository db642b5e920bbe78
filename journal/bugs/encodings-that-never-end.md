# Some encodings failed at every attempt

- **Found by** a model tester of erasure coding.
- **Symptom.** No shard could be written to a file system without `fallocate`. The encoding of very small files was removed before it ended.
- **Cause.** The shard's writer required `fallocate`. The timeout counted only bytes, while the repair rate is also charged 24 KiB for each file.
- **Fix.** The writer continues without the preallocation, and the timeout grows by 375 ms for each file.
- **Failed attempts.** None.
- **Tests.** `TestVolumeIsEncodedWithoutFallocate`, `TestEncodingOfSmallFilesOutlastsItsTimeout`.
- **Cost.** An encoding that hangs on healthy disks is removed later. Not measured.
