# A journal on flash kept deleted files that were reported as erased

- **Found by:** a model tester of erasure.
- **Symptom:** After a busy disk was replaced, its ring in `journal-dir` had 130 of 200 deleted files, with `Done.` and a later `erased up to`. So it had after a crash and a start without the setting.
  With a hung `journal-dir`, no disk opened.
- **Cause:** The inspection took the absence of the disk's link for the absence of a ring. A failed removal was only logged. Opening a disk listed the directory without a timeout.
- **Fix:** Each inspection lists `journal-dir`. A ring in use is locked; any other is removed if it is the disk's own, and is otherwise an obstacle that names the file.
  A link is renamed, not removed, until its ring is durably gone. Opening a disk no longer lists the directory.
- **Rejected:** Removing the rings of unknown disks: such a disk may be unmounted, or of another server, and needs its ring to open.
- Release 0.4.0 locks no ring, so a model tester was told to remove the live ring of such a server. Until the upgrade is finalized, an unlocked ring of another disk still holds the erasure time,
but the message says to keep it (`TestUnlockedRingIsNotReportedAsUnusedBeforeTheFinalize`).

**Tests:** `TestExpiredJournalLeavesNoRingOfACrashedProcess`, `TestRingOfAnotherDiskFailsTheExpiryUnlessThatDiskIsOpen` and `TestHungJournalDirectoryFailsOnlyTheExpiry` in `internal/disk/storage`.
- **Cost:** The operator removes the ring of a lost disk. One listing of the directory for each inspection, and one sync of it for each removed ring; not measured.
