# A dead metadata node hid the cause of a refusal

**Found by** `TestVolumeWithOneReplicaAmongHalfOfTheServersAwaitsASecond`, which failed in one of two full runs.

**Symptom.** With one metadata node down, 94 of 96 reads of an unconfirmed volume got 503 with "connection refused", and not the cause and the remedy that the running nodes gave.

**Cause.** A hedged call returned its last failure, and tries an unresponsive node last.

**Fix.** A failed dial does not replace an earlier 503.

**Test.** `TestFailedDialDoesNotHideTheRefusalOfAnotherNode`.

**Cost.** None.
