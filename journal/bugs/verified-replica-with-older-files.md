# A verified replica was trusted with the data files of another copy

**Found by** a model, from the documented limits.

**Symptom.** A directory had its catalog and lineage from after the verification of a replica, and data files from a copy with a failed upload. It served that content with 200.

**Cause.** The verification replaced the commit marks, and nothing tied it to the data files.

**Fix.** Only a replica that was open in one process from the creation of its volume drops its marks. No other copy of its disk can have taken an upload, and its own replacements are pinned.
Every other replica keeps them, so each read compares the copy with its mark. Recording the length of the log was rejected: two copies can have one length and different contents.

**Test.** `TestVerifiedReplicaIsNotTrustedWithOlderDataFiles` in `test/fencing`.

**Cost.** About 4 bytes of memory and 7 of catalog for each file in a replica that was unverified during a restart of its server, for the life of the replica. By calculation, at most about 90 MB of memory for 20 million files.

**What remains.** A model tester found that this breaks the planned memory of under 4 bytes for each file: a catalog kept 2.19 MB for 300,000 files, against 84 KB.
The peers of a restarted coordinator kept theirs as well, without need, and now drop them (`TestPeerOfARestartedCoordinatorDropsItsMarksAfterTheSeal`). A replica with an uncommitted file keeps
its marks too.

A clean shutdown now records the replicas that no other copy can have served, and the next process drops their marks unless its disk is outdated (`TestReplicaDropsItsMarksAfterCleanRestartsUnlessItsDiskWasRestored`).
After a crash they stay, so `TestRestartedReplicaDropsItsMarksAfterTheSeal` is expected to fail. That disk equals a copy of a running one, whose original may have a failed upload under any key, also a later one.
A record of the verification in the data files would not replace the marks, since only they check a read after a rollback under the running process.
