# An import undid a conditional delete that got 404

**Found by** a model tester of the operator's tools. No release has the bug.

**Symptom.** A delete with `If-Match` got 404 before the first pass, or for a file that the map lacked. The next pass brought 20 of 20 such files.
A repeated conditional delete of a forwarded file got 404 instead of 202.

**Cause.** The condition needs a read, and the 404 of that read ended the request, before the delete could be recorded or refused. The read of a recorded delete did not say that the file is deleted.

**Fix.** Until the import is finished, the 404 of such a read says that an import may still bring the file, and a conditional delete turns that into 503. A recorded delete meets every condition.

**Rejected.** Recording the delete would take a file that fails the condition.

**Test.** `TestConditionalDeleteGetsNo404WhileAnImportMayBringTheFile` in `test/imports`.

**Cost.** Until `admin finish-import`, a conditional delete gets 503 for a file that SeaweedFS never had, or deleted before the move.
