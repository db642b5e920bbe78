# Unused reservations made empty disks answer 507

- **Found by** a model tester of overload, and one of salvage.
- **Symptom.** With about 43 combinations of collection and ttl for each disk, every further one got 507, although the disks were empty. `put --manifest` stopped likewise.
- **Cause.** Each writable volume reserves its size limit, and a new one needed space that none had reserved.
- **Fix.** A class with under two volumes gets small ones in the unused reservations of others, and 507 needs a lack of that space too (`scheduler/shared_space.go`).
- **Failed attempts.** None.
- **Tests.** `TestEmptyClusterHasVolumesForManyTTLs`, `TestCollectionGetsAVolumeWhileOthersHaveRoom`.
- **Cost.** If all those volumes fill, uploads take up to half of a disk's headroom before the volumes are drained. Not measured.
