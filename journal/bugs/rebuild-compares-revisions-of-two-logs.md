# A rebuild compared the revisions of two logs

**Found by** a model tester of the import.

**Symptom.** Servers returned that a rebuild had lacked, and the next rebuild took their outdated state. It undid a switch (30 of 30 files got 503), 20 of 20 deletes,
or `finish-import --undo` and `forward` (40 of 40 files got 404).

**Cause.** The highest revision held, although each log counts on from what its rebuild saw.

**Fix.** A rebuild gives all parts of a volume one state: the union of the recorded deletes, and the map in the highest part. That is the last one published, since a rebuild seals all parts and skips ids.
If its importer did not know an earlier switch, the rebuild refuses without `--accept-loss`, and lists the volume. Volume servers reload a cached state after a rebuild, and a united list above the limit is archived.
A change of the settings gets a revision above those of all earlier logs.

**Rejected.** Raising the revision of the settings in the rebuild: its outdated copy would then override a command that only absent servers have.
Preferring the earlier, switched map: the later importer may have deleted its files as unpublished ones, and the later tombstones would be lost.

**What remained.** After a declared loss and a second import, [the tombstones of the first did not apply](second-import-undoes-deletes.md) to the second's files.

**Cluster version 2** has no command that raises a revision by more than 1, so there the rebuild does raise it. A change that it missed then stays lost, but a later one is never undone.
`TestRebuildKeepsTheImportSettingsOfTheLastLogAtClusterVersion2` in `test/fencing` shows the latter.

**Why the deletes cannot hold while the disks are lost.** The server C is powered off, and a volume is imported and switched on A and B. In one history a file is then deleted, and in the other it is not.
A delete of an imported file is not sent to SeaweedFS after the switch. A, B and the metadata are lost, the loss is declared, and the volume is imported again.
C and SeaweedFS have the same bytes in both histories, but the import must omit the file in the first and copy it in the second.
This proves nothing once A or B returns, since they have the tombstone.

**Tests.** `TestRebuildKeepsTheImportThatFollowedADeclaredLoss` and `TestSettingsOfALaterLogOverrideThoseOfReturningServers` in `test/imports`;
`TestMergedImportHasTheLastMapAndAllDeletes` in `internal/recovery`, and `TestMergedListAboveTheLimitIsArchived` in `internal/metadata`.

**Cost.** A command field of cluster version 3, and one more copy of the plan's records in a rebuild. Unmeasured.
