# The first S3 write after a long outage of the index failed at once

**Found by** a model tester of outages.

**Symptom.** After an outage of over a minute, a write got 503 without a retry.

**Cause.** The gateway sent it under its expired lease. Such a batch cannot be repeated under another lease, since an earlier copy may have been applied.

**Fix.** Once half of the lease's duration has passed since the start of its last renewal, writes wait in the queue while an empty batch renews the lease or finds it expired.

**Failed attempts.** None.

**Test.** `TestDeleteAfterALeaseExpirySucceeds` in `internal/index/indexclient`.

**Cost.** One or two round trips for the first writes after such an outage. Not measured.
