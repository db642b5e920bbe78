# Volumes from before cluster version 3 could serve a failed upload

**Found by** a model, from the documented limits.

**Symptom.** In simulation, the data files of an older copy of a disk were put under a running server, or beside a later catalog. It served their failed upload with 200, also after the finalize.

**Cause.** Only volumes that were created under cluster version 3 had [commit marks](unproven-content.md).

**Fix.** After the finalize, each replica that took uploads in an earlier volume marks its verified copies, and keeps the marks. Nothing records whether its disk was ever restored, so all of them do.

**What remains.** Backups from before that have no marks.
- If two holders are restored to copies with one failed upload, and no other has the file, they serve it. Their disks and the metadata equal those of a history in which that upload was saved. Refusing both
  would make every recent file of such backups unreadable for good, just when they are the last copies.
- A rebuild takes equal copies as saved if no mark survives. Its evidence equals that of a file which was saved just before a power loss that also destroyed one disk, and which it must include.
- Before an upgrade from 0.1.0 is finalized, disks have no registered generations, since that release must be able to open the log.
  We tried treating every reopened replica as an outdated copy there. The failed upload was no longer served, but after a plain power loss, an intact copy got 503 while the other two were down.
- Until the finalize, older data files are still trusted under a running process, or beside a later catalog. We tried writing marks under cluster version 2, and both cases got the right answer. A short
  rollback to 0.2.0 on real processes passed too. It was left out: it only moves the start of the marks from the finalize to the upgrade, while 0.2.0 could then rewrite such a catalog,
  or replace a marked copy and keep its mark. Neither was tested.

**Tests.** `test/fencing/late_marks_test.go`. `TestTwoHoldersRestoredFromBeforeTheFinalizeDoNotServeTheirFailedUpload`, `TestSavedContentThatARecoveryDidNotSeeIsKeptUntilItsDelete`
and `TestRestoredDiskServesNoFailedUploadUnderClusterVersion1` have the expected failures, with `TestEarlierVolumeRefutesOlderDataFilesBeforeTheFinalize`.

**Cost.** About 5 bytes of memory and 7 of disk for each file in those replicas, until they move: by calculation, 100 MiB for 20 million files. Each header is read once, in idle time, which we estimate at hours on a full hard disk.
