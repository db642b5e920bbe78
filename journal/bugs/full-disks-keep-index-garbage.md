# After an index restore on full disks, deletes freed nothing

**Found by** a model tester of the name index, before a release had it.

**Symptom.** A client deleted 40 large objects. The index deleted none of their files in 90 s, and PUTs kept their 507.

**Cause.** Garbage waited for a restore point. A new history, or any other gap, needed a checkpoint, which waited for the garbage's space.

**Failed attempts.** [A reserve for the archive](full-disks-stop-index-archive.md) covers only segments; a checkpoint can be larger than all of it.
Letting garbage pass while the archive found no space freed the files, but a restore then brought back their names.

**Fix.** Garbage always waits, and the archive needs no checkpoint to advance. From cluster version 5 on, the first segment after a restore is a *branch*, whose name refers to the restored point.
A node whose journal starts too late takes the missing commands from a peer. The archiver keeps listing and repairing the archive while a checkpoint waits for space.

**Still possible.** The reserve is used up, or no checkpoint is left, or the restore precedes the finalize. Garbage then stays until other space is freed, and the status fails.

**Tests.** `test/indexnode/full_archive_test.go`, `TestBranchExcludesTheLaterCommandsOfItsParent`.

**Cost.** A new kind of archive file. Time was not measured.
