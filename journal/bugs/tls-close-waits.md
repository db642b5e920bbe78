# Closing a TLS connection waited 5 s for a blocked batch

**Found by** a model's review of the assumptions about crypto/tls.

**Symptom.** Interrupting a transfer to a peer that did not read took 5.0 s, during which a replication stream held that peer's quota.

**Cause.** `tls.Conn.Close` closes the socket at once only while a `Conn.Write` is in progress. Otherwise it first sends an alert, with a deadline of 5 s. `tlsbatch` sent its batch after `Write` had returned.

**Fix.** The batch is sent from within the `Write` of its last record. That repairs every caller of `Close`; closing `NetConn()` instead would have had to be remembered at each.

**Test.** `TestCloseInterruptsABlockedBatch` (internal/tlsbatch).

**Cost.** One more call of `Write` for each 128 KiB, and the same system calls. Unmeasured.
