# The repetition of an interrupted upload kept its volume unsealed

Found by a model tester who recorded clients' requests. No release had it.

**Symptom.** After a crash of the metadata nodes and a server whose uncommitted copy was corrupt, the volume stayed draining, and a drain never ended.

**Cause.** The server repeated the upload every second until the seal, and each attempt delayed the seal by 2 s.

**Fix.** Failed attempts in a confirmed volume delay the seal only [for 30 s](failed-uploads-delay-seal.md). The server then logs the error. This covers every lasting error, such as a conflicting or a full peer.

**Test.** `TestUploadThatCannotBeRepeatedDoesNotPreventTheSeal`.

**Cost.** If that upload was a saved one whose commit a restore lost, it needs a rebuild after the seal.
