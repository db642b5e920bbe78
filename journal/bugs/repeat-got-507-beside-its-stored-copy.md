# A repeated upload got 507 although a replica had stored it

**Found by** a model tester of the promises, on real processes.

**Symptom.** One replica had stored a first attempt, which got 503. With all three disks full, a repeat got 507. After a restart of the metadata nodes, that replica repeated the upload, and the id served the bytes.

**Cause.** Every request of a batch gets the error of its write. So the ENOSPC of another upload hid the repeat's copy, and the replica voted "no space".

**Fix.** A replica votes "no space" only if the key is known to be free. Otherwise the vote is "unknown", and the upload gets 503.

**Test.** `TestRepeatOfAStoredCopyGetsNo507`.

**Cost.** One lookup in the index for each refused upload. Not measured.
