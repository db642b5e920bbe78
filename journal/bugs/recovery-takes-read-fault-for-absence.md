# A rebuild of the metadata took a read fault for the absence of a file

**Found by** a model tester of the fix for [read errors](read-errors-erase-files.md).

**Symptom.** One sector under each copy of a new file was unreadable during `admin recover`. The file got 404, and both copies were then erased.
With such a sector in all three copies, their intact blocks were unusable, and the volume refused uploads.

**Cause.** A replay left a record with an unreadable payload out of the index, and `ListKeys` succeeded although the index was incomplete.

**Fix.** A record with a valid header and its whole length is indexed, unless it may be a compaction's torn copy. If a read fault hides a header, or a journal is retained, the server
gives no evidence: the recovery fails, names the directory, and works again once the fault ends or that server is stopped. A volume that may lack files never releases an unscanned range.

**Also examined.** The erasure of a foreign store, and of a retired replica of a rebuilt volume, now need a complete listing. A retired replica that was already erased is no longer retried.
The search for uploads whose commit was lost in an outage had [the same mistake](read-fault-hides-interrupted-upload.md).

**Tests.** `TestReplayIndexesAFileWithAnUnreadableBlock` and `TestRecoveryGetsNoListingThatAReadFaultHasShortened`.

**Cost.** A permanent bad sector under such a header makes the operator recover without that server.
