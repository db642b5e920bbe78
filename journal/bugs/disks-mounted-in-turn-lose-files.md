# Old disks that were mounted in turn let one replica delete files

**Found by** a model tester of the operator's tools.

**Symptom.** One host mounted, imported and unmounted three old disks in turn. The last had lost 10 uploads and had had a vacuum. The import exited with 0, and those 10 files got 404.

**Cause.** An absence counted as a delete if the history named only that replica. The history forgets a replica whose path is gone, and takes one path for one replica.

**Fix.** A volume with several replicas always needs two that lack the file. Otherwise the file stays, and the import refuses it.
Remembering that replicas were forgotten would not do: another disk at the same path looks like a vacuum.

**Test.** `TestLastOfTheDisksThatAreMountedInTurnDeletesNoFile`.

**Cost.** Who imports only one of several replicas gets a refusal for each file that was deleted and vacuumed between two passes, [unless the directory has its UUID](routine-vacuum-stops-import.md).
