# Some deletes got 503 on two completely full disks

**Found by** the model that wrote [the fix for other deletes](bug-deletes-fail-on-full-disks.md).

**How it showed.** Once the catalogs had used their reserve, the delete of an id that was never uploaded, or of a new file of under 4 bytes, got 503 although it took effect.

**Cause.** A full disk overwrites a file's index entry or record with its tombstone. The first id has neither, and the second has a record that is shorter than a tombstone's.

**Fix.** From cluster version 3 on, a tombstone can have its key in its header, and then fits over any record. A replica that never stored the file says so. The delete also gets 202 if
every replica has either a tombstone or no record, since no rebuild can then find a copy. Two such answers are not enough: the third replica may have a copy.

**What remains.** While the third replica is down, the delete of an id that the two full disks never stored gets 503. No space for it can be reserved, because the number of such ids has no bound.

**Tests.** `TestDeleteWithNoRecordToOverwriteIsDurableOnAFullDisk`, and `TestDeletesAreDurableOnDisksWithoutAFreeByte`, whose 150 deletes had not used up the reserve.

**Cost.** One more form of a tombstone record.
