# An import took unreachable servers for full disks

Found by `TestBulkDeleteSurvivesRecoveryAndSwitch`, which failed once on a busy machine.

**How it showed.** Just after a rebuild of the metadata, a commit failed at once with "no reachable disk in another failure domain has room".

**Cause.** Every failure to place a part had the code `NoSpace`, which the importer does not retry. The volume servers were still restarting.

**Fix.** The code is `Unavailable` if the part may fit once the unreachable servers return. Assigns already make that distinction.

**Tests.** `TestImportWaitsForUnreachableServers`, `TestPartNeedsRoomOnTwoReachableDisks`.

**Cost.** Such an import fails only after its retry timeout.
