# A backup ignored the history of the name index

**Found by** a model tester of the backup, and a model reviewer.

**Symptom.** After the index was replaced by an empty one, three runs exited with 0, and 0 of 200 objects could be restored. After a rollback of the site, a restore lacked 20 of 20 newer objects.

**Cause.** No run compared the index with the previous backup. Files of the archive were identified by name, which a rollback reuses, and a state was rebuilt from the files of all states.

**Fix.** Another history id or a lower sequence suspends erasure, and the objects of an emptied index stay live until that is confirmed. A file is identified by its id in the cluster, and a state uses only its own files.

**Test.** `TestAnotherHistoryOfTheIndexSuspendsErasure`, `TestObjectsOfAnEmptiedIndexStayLiveUntilThatIsConfirmed`, `TestBackupAfterARollbackKeepsBothHistoriesOfTheIndexApart`.

**Cost.** The first run after release 0.4.0 copies the index's archive again.
