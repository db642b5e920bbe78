# /submit did not follow replaced metadata nodes

**Found by** a model tester of the operator's tools.

**Symptom.** After all five metadata nodes were replaced, `/submit` failed at every volume server that had not served one before.

**Cause.** Its client is created on first use, from the configured addresses.

**Fix.** It starts from the members that the server's heartbeats have learned. A metadata node's configuration includes the node itself, so it was not affected.

**Test.** `TestSubmitUsesTheLearnedMetadataNodes` (internal/volumeserver).

**Cost.** None.
