# Compaction filled disks, and failed uploads

**Found by** model testers of the storage engine and of request histories.

| Symptom | Cause | Fix |
|---|---|---|
| Full XFS disks never freed space again | A pass measured the free space once, and took the headroom to zero. The next compaction had to create a file before it punched holes | A pass measures after each batch, and ends when the free space has halved. Any lack of space punches the garbage of all segments, with no new file |
| Each interrupted compaction copied everything again | Each attempt started a segment | An attempt continues in the last segment, also after a restart |
| One bad sector grew 140 MiB to 476 MiB, and nothing was repaired | The read fault ended the attempt without naming the file, and left its copied chunks | The other files are moved, the copies are freed, and the file is fetched again |
| An upload that fitted got 507 | Compaction copied its chunks first, and gave its own error to the upload | It only punches holes if the copy would take over half of the free space, and an error leaves the upload its chunks |

**Also examined.** `statfs` ignores user quotas, so such a disk has no headroom; EDQUOT now punches holes too (not run on a real quota).
A short lack of descriptors skipped the rest of a scrub pass, and turned the journal off; both now try again.

**Tests.** `internal/storage/compaction_space_test.go`, and `internal/maintenance/readfault_test.go`.

**Cost.** One `statfs` for each 256 KiB that is moved; unmeasured. A resumed compaction may leave 1/8 of the garbage. Punched tombstone records
are in the index, but not in the log, until a compaction finishes. At first, [a full index lost them](full-disks-erase-tombstones.md).
