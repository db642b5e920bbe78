# A sparse copy of a disk hid all later garbage

- **Found by:** a model tester of erasure.
- **Symptom:** After `cp --sparse=always` of a replica with 4 MB of zeros in a live file, 20 of 20 deleted files remained, with `Done.` and a later `erased up to`.
- **Cause:** Garbage was the allocated size minus the length of the live files, and 0 counted as clean. Holes in live files, or compression, offset real garbage.
- **Fix:** `GetStats` reports at least one byte of garbage unless the live files account for the length of the log. Only holes that the process has punched itself are subtracted.
  An upload's chunks were also counted before their allocation, and twice during its commit; neither can hide garbage now.
- **Rejected:** Reporting the whole difference of lengths would have the garbage threshold compact every replica with holes after each restart.
- **Test:** `TestHolesInALiveFileDoNotHideGarbage` in `internal/disk/storage`.
- **Cost:** After a restart, a replica with holes, such as those of aborted large uploads, is punched or compacted once when it is due. Not measured.
