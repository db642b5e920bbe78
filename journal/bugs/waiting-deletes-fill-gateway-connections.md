# Deletes that waited for the `outage-read-lease` filled a gateway's connections

- **Found by** a model tester of the fixes.
- **Symptom.** After a restart of all replicas, with 600 deletes a second, 10 to 12% of the other requests got 503.
- **Cause.** A gateway retries a delete for `retry-timeout`, and its breaker opens only once such calls have ended. Memory budgets bound the reads and uploads that wait meanwhile, and nothing bounded the deletes. Any outage of deletes had this effect.
- **Fix.** While over half of `max-connections` are open, a delete is not retried after its first second.
- **Failed attempts.** None.
- **Test.** `TestFailingDeleteFreesItsConnectionDuringAShortage`. On real processes with 300 connections and 50 deletes a second, 18 of 140 reads failed before, and none does now.
- **Cost.** A gateway with that many connections, idle ones included, hides only a second of an outage from its deletes.
