# `delete-unreadable --yes` deleted one file per run

**Found by** repeated runs of `TestDeleteUnreadableGivesUpOnlyTheFilesOfLostDisks`, with more writes to the index before the loss.

**Symptom.** After the loss of two disks of a volume, each run took 10 s, deleted one lost file, and exited with 5. The volume kept a single replica until the command had run once for each file.

**Cause.** A delete in such a volume commits, but succeeds only once repair has added a replica, and repair waits for the deletes of all lost files. The command deleted one file at a time, and stopped at the first error.

**Fix.** It deletes as `smalti rm` does: 512 files at a time, and an error of one file does not stop the others. It still exits with 5 if two replicas have not recorded a delete.

**A race in the test.** The unchanged test failed in 2 of 120 runs for another reason. It killed the surviving server just after an upload to the index's archive, so that server had a copy but not its commit.
Such a file is `unproven`, and `--yes` rightly keeps it. The test now deletes it by its id, and requires that no file of an object is unproven.

**Test.** The same test, with 12 lost objects. Without the fix it failed in 2 of 2 runs.

**Cost.** None.
