# A failed renewal ended an upload whose token was valid

**Found by** a model tester of the gateway. No release has the bug.

**Symptom.** At a gateway without a token, 8 of 24 long uploads got 401 when one server lacked the new key and another restarted.

**Cause.** One replica's 401 started a renewal, whose failure replaced the other replica's transient error.

**Fix.** The transient error stands, so the upload is retried.

**Test.** `TestFailedRenewalLeavesAnUploadItsRetries`.

**Cost.** While a replica is down, an expired token that cannot be renewed gets 503 after the retries, not 401.
