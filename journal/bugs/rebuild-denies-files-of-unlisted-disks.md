# A rebuild answered 404 for the files of disks that no source listed

**Found by** a model tester of an unreleased [change to the rebuild](complete-rebuild-keeps-unknown-volumes.md), on real processes.

**How it showed.** The plan said "Missing: Nothing", saved files got 404, and `ls` and `backup` exited with 0. Their servers had joined while the sources were cut off, or within 3 s of the failure; or their disks were unmounted, and the other disks too full to list them.

**Cause.** A rebuild with every disk of the newest server list took the ids without a volume for vacant. That list can be outdated.

**Fix.** No id is vacant, and the records for that state are removed. Only a declaration of loss ends the 503.

**Rejected.** Requiring an inventory. It names servers and not disks, so it is complete in the case of the unmounted disks.

**Test.** `TestRebuildDeniesNoFileOfServersThatNoSourceKnows`.

**Cost.** Every rebuild needs a declaration before `ls`, `backup` and `status --check` exit with 0.
