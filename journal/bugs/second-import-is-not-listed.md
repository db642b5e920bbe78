# A rebuild did not list a volume that was imported again

**Found by** a model tester of the import.

**Symptom.** A rebuild had only a replica that had missed the switch. After `--declare-loss` and a second import, the complete rebuild gave no warning, although 20 of 20 deletes stayed undone.

**Cause.** The plan looked for the first switch in the state of its part. The new log had that part, so it overwrote the state in the catalogs of the returning servers.

**Fix.** A returning server also reports a switch whose map a later part supersedes, and the state keeps the id of that map. The next plan lists the volume unless an importer has deleted that map, which shows that it knew the switch.

**Test.** `TestRebuildListsASecondImportWhoseFirstSwitchWasInAKnownPart` in `test/fencing`.

**Cost.** A field of cluster version 3, which is otherwise empty.
