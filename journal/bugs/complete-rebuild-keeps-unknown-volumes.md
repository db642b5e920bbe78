# A rebuild with every disk keeps its unknown volumes

**Found by** model testers of the upgrade and of the known limits. The 503 after a rebuild is open.

**How it showed.** After any rebuild, `ls` and `backup` exited with 5, and the files of a dropped volume that no disk remembered got 503. The status was healthy, and only a declaration of loss ended it.
Ids that a restart had skipped did the same if the metadata restarted again before the last server was back.

**Cause.** A rebuild does not know whether it has every disk. The release of skipped ids was a goroutine of the process that had skipped them.

**Fix.** Every node releases the ids that a restart has skipped once it has heard every disk. While any id waits, the status fails and names the remedy.

**Failed attempt.** The server list had every disk, and if all were sources, the ids without a volume got 404. [Saved files then got 404](rebuild-denies-files-of-unlisted-disks.md).

**Two equal executions.** Three servers stop, and the metadata is lost. In one execution, three others have joined and saved a file in between. The first three have the same bytes in both, so only the operator can end the 503.

**Tests.** `test/fencing/unknown_volumes_test.go`. `TestRebuildWithEveryDiskLacksNoVolume` and `TestRebuildDeniesTheFilesOfADroppedVolumeThatNoDiskRemembers` expect the failure.

**Cost.** Not measured.
