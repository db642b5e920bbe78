# Restarts after a stream's last extent failed the upload

**Found by** a model tester of replication.

**Symptom.** A chunked upload of a multiple of 4 MiB got 503 if both peers had restarted, in turn, before its final chunk.

**Cause.** The coordinator notices a restart when it writes. With nothing left to write, it counted the sizes from before the restarts, and ended the retries.

**Fix.** If the content ends without a further extent, two replicas must answer a probe first. One that fails it catches up, as after a failed write.

**Also examined.** A replica that only accepted the upload again counted as progress, which could prolong a wait without end. Only written bytes count now.

**Test.** `TestStreamIsRepeatedIfPeersLoseItAfterItsLastExtent`.

**Cost.** One round trip for such uploads.
