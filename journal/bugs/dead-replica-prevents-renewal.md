# With one replica down, a gateway did not renew an upload token

**Found by** a model tester of the gateway's fixes.

**Symptom.** After one of three servers was killed, 10 of 20 uploads that had outlasted their token got 503.

**Cause.** The client reported the dead replica's error in preference to the others' 401, and renewed only after a 401.

**Fix.** The reported error notes that some replica refused the token, and that starts a renewal.

**Test.** `TestTokenIsRenewedWhileAReplicaIsDown`.

**Cost.** None.
