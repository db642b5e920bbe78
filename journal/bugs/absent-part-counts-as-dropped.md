# A part that a rebuild lacked counted as dropped

**Found by** a model tester of the import, and for the importer by a model's design review.

**Symptom.** After `admin recover --accept-loss` without the servers of one part, deletes of its files got 202 and were stored nowhere: 10 of 10 returned with the servers.
An importer took those files for deleted, and deleted their guards, which deletes them for good.

**Cause.** Both inferred a drop from the part's absence in the volume's list.

**Fix.** They look the part up, and only the answer "dropped" counts. Otherwise reads and deletes get 503, `ls` fails, and importers refuse the volume.
A volume server reloads a cached volume when a later rebuild adds a part. A volume without any part gets 503 too after a rebuild, unless it is forwarded.
`admin recover --declare-loss` ends all of these, but importers still refuse a switched volume, whose lost part had its tombstones.

**Also examined.** A forwarded volume whose parts are all absent [had the same fault](rebuild-forwards-deleted-files.md).

**Tests.** `TestPartThatARecoveryLacksIsNotTakenForDropped`, `TestFileOfAMissingPartIsDeletedOnlyIfThePartWasDropped`.

**Cost.** A lookup for each request of a file in a dropped part.
