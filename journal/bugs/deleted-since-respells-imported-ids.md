# `--deleted-since --ids` respelled imported ids

**Found by** a model tester of the operator's tools.

**Symptom.** `1,01072693a5_1` was printed as `1,02072693a5`, so the application found no new id. The unlisted chunks of a chunked file were saved too.

**Cause.** The id of an imported file came from its map, and the list was resolved as for `--exclude`, which covers chunks.

**Fix.** The command keeps the texts of its list, and prints a line for each. Only `--exclude` adds chunks.

**Test.** `TestDeletedSincePrintsExactlyTheListedImportedIDs`.

**Cost.** The texts of `--ids` stay in memory.
