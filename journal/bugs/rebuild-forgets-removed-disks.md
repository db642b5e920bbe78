# A rebuild forgot the removed disks

- **Found by:** a model's review of the reclaim deadline.
- **Symptom:** After `admin recover`, `erased up to` passed the deletes of files that were on a removed disk whose wipe nobody had confirmed.
- **Cause:** Only the metadata had the records of removed disks, and a rebuild knew only the disks that were present or that a volume named.
- **Fix:** The list of servers, which every disk stores, also has all disks and the removed ones. A rebuild records each that is in no server's service as removed.
  Members are listed too, so a removal just before the loss of the metadata is covered.
- **Rejected:** One confirmation after every rebuild, for disks that it cannot name.
- **Test:** `TestRebuildKeepsARemovedDiskUntilItsWipeIsConfirmed` in `test/fencing`.
- **Cost:** 8 bytes in the list for each disk, and a second copy of each address; not measured. A wipe that was confirmed in the last seconds before the loss must be confirmed again.
