# A rebuild with every disk kept its unknown volumes

**Found by** model testers of the upgrade and of the known limits.

**How it showed.** After any rebuild, `ls` and `backup` exited with 5, and the files of a dropped volume that no disk remembered got 503. The status was healthy, and only a declaration of loss ended it.
Ids that a restart had skipped did the same if the metadata restarted again before the last server was back.

**Cause.** A rebuild did not know whether it had every disk: the server list named one disk of each server, and nothing said whether an earlier rebuild had forgotten any. The release of skipped ids was a goroutine of the process that had skipped them.

**Fix.** The server list has every disk, and says whether only those can have unknown volumes. If all are sources, the ids without a trace of a file are vacant, and get 404. They still do not count as dropped.
A running restore is in each position, since its volumes are on no disk yet. Every node releases skipped ids once it has heard every disk. While any id waits, the status fails and names the declaration.

**Rejected.** Marking the ids as lost. That flag tells a declaration by release 0.3.0, which fences disks.

**Tests.** `test/fencing/unknown_volumes_test.go`, `TestUnknownVolumesAreVacantOnlyIfNoDiskCanHaveThem`, `TestRebuildDeniesTheFilesOfADroppedVolumeThatNoDiskRemembers`.

**Cost.** Eight more bytes in the server list for each further disk of a server. The speed was not measured.
