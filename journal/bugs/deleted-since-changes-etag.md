# `--deleted-since` changed the ETag of an object

**Found by** a model tester of the operator's tools.

**Symptom.** A multipart object that had been copied onto itself returned with the ETag of its parts, so `If-Match` with the stored ETag got 412.

**Cause.** The copy of the parts omitted `Object.content_md5`.

**Fix.** `CompleteUpload` carries it, so the object never has another ETag.

**Test.** `TestDeletedSinceKeepsTheETagOfAMultipartObjectThatWasCopiedOntoItself`.

**Cost.** A field that the index applies from cluster version 5 on.
