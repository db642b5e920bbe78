# A retry turned an applied write into 401

**Found by** a model tester of request histories.

**Symptom.** A gateway's delete or upload took effect without an answer. Its token ended before the next attempt, and the caller got 401.

**Cause.** The client remembered an unknown outcome only within one hedged call, not across retries.

**Fix.** `writeHistory` covers all attempts of `Put` and `Delete`. After one with a transient error, a 401 or 403 becomes 503.

**Test.** `TestWriteIsNotUnauthorizedAfterARetryWithUnknownOutcome`.

**Cost.** An invalid token gets 503 once if an earlier attempt failed without effect, as at an overloaded server.
