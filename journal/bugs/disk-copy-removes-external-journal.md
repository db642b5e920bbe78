# A refused copy of a disk removed the original's journal on flash

- **Found by:** a model tester of erasure.
- **Symptom:** The copy started with the same `journal-dir`, and was refused. The original committed uploads to the removed file, and after a crash its disk did not open.
- **Cause:** Opening a disk removed every ring with its id, before the cluster had accepted the disk. No write checked that its ring still had a name.
- **Fix:** Rings of other processes are removed only after the disk's registration is granted. A frame counts only if its ring is still linked after the sync; otherwise the batch syncs its log, and the ring is closed.
- **Rejected:** A lock on the ring does not protect the ring of an original that has crashed.
- **Test:** `TestCopyOfADiskKeepsTheExternalJournalOfTheOriginal` and `TestRemovedExternalJournalCommitsNoUpload` in `internal/disk/storage`.
- **Cost:** One `fstat` for each frame; not measured. The ring of a crashed server stays until that disk registers.
