# A displaced file with the saved content made an intact copy unusable

**Found by** a model tester of [an earlier fix](rebuild-forgets-replaced-content.md), which caused it.

**Symptom.** Release 0.2.0 had written a `displaced-` file with the saved content, and then rebuilt the metadata. After each start, that replica answered 503 for the file while the others were down.

**Cause.** A copy with the digest of a displaced file must be compared with another holder's. Only the process's memory had the result.

**Fix.** A successful comparison pins the digest, as a replacement does. Until that one comparison, the 503 is right: the disk is the same as one on which damage has exposed the failed upload.

**Test.** `TestCopyWithADisplacedFileOfItsOwnContentIsServedAlone`.

**Cost.** One command and one sync of the catalog for each such file.
