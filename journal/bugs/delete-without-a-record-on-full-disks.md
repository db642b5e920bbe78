# Some deletes got 503 on two completely full disks

**Found by** the model that wrote [the fix for other deletes](deletes-fail-on-full-disks.md).

**How it showed.** Once the catalogs had used their reserve, the delete of an id that was never uploaded, or of a new file of under 4 bytes, got 503 although it took effect.

**Cause.** A full disk overwrites a file's index entry or record with its tombstone. The first id has neither, and the second has a record that is shorter than a tombstone's.

**Fix.** From cluster version 3 on, a tombstone can have its key in its header, and then fits over any record. A replica that never stored the file says so. The delete also gets 202 if
every replica has either a tombstone or no record, since no rebuild can then find a copy. Two such answers are not enough: the third replica may have a copy.

**What remains.** While the third replica is down, the delete of an id that the two full disks never stored gets 503. A reserve for all of them takes a bit for each possible key, 2 MiB for a replica, in a new format. We did not build that.

**Failed attempt.** We counted two answers without a record as a quorum. In a simulated cluster, all 2,500 such deletes then got 202, instead of 1,303. But the absent replica had a failed upload
under one of the ids, and a rebuild of the metadata served it after its 202. So the 503 is the right answer while no disk can store the tombstone.

**Tests.** `TestDeleteWithNoRecordToOverwriteIsDurableOnAFullDisk`, and `TestDeletesAreDurableOnDisksWithoutAFreeByte`, whose 150 deletes had not used up the reserve.

**Cost.** One more form of a tombstone record.
