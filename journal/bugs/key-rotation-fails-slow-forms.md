# A key rotation failed slow forms at a gateway

**Found by** a model tester of the import and the gateway. No release has the bug.

**Symptom.** Forms of 90 s got 401 at a gateway with an `assign` token, while the runbook rotated the token key.

**Cause.** A gateway buffers a form or gzip body until up to 180 s after the assign, and a replica first sees the token then. The runbook retired the old key after 60 s, and a token of a retired key is not renewed.

**Fix.** The runbook waits 4 minutes. The code is unchanged, since the retirement of a key has to revoke its tokens.

**Test.** None in the project: only the procedure changed.

**Cost.** A rotation that fails no request takes 3 minutes longer.
