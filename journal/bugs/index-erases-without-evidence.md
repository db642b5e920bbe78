# The index's repair commands erased without evidence

**Found by** a model's design review, and shown by model testers.

**Symptom.** A volume server restarted during `admin index delete-unreadable --yes`, which deleted objects that two servers stored. The audit took the files of a running restore for orphans, and deleted any set of the confirmed size.
It also exited with 0 while 50 of 50 objects were lost, and no command found the files of lost shards.

**Cause.** A 503 counted as a loss, a missing row as an orphan, and a file that the metadata lists as present.

**Fix.** A metadata node asks every replica that is not declared lost for its copy, and an index replica whether the file overlaps a lost shard. Only a complete "no" permits the delete; a file with an unproven copy must be named.
The audit counts such files as lost. It refuses to run during a restore, and deletes orphans only with a complete listing and a hash of exactly the reported ids.

**Tests.** `TestDeleteUnreadableGivesUpOnlyTheFilesOfLostDisks`, `TestRestoreAfterTheLossOfAllDisks`, `TestAuditDeletesOnlyTheReportedOrphans`.

**Cost.** The audit lists the files once more. `--delete-orphans` takes a confirmation in place of a count.
