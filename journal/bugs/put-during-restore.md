# A PUT during a restore replaced saved content

**Found by** a model tester of the backup.

**Symptom.** Other bytes for an id that was still to come got 201. The restore failed once, and its repetition exited with 0.

**Cause.** A volume in a restore is open for uploads, and the restore trusts each committed key.

**Fix.** From cluster version 5 on, such a volume takes only uploads whose token the metadata nodes have issued to a restore. All others get 503.

**Rejected.** Comparing the committed files with the backup would report the loss, but the id would keep the other bytes.

**Test.** `TestPendingNamesAndIDsGet503DuringARestore`.

**Cost.** A repeated upload to such a volume gets 503 instead of 201 until the volume is complete.
