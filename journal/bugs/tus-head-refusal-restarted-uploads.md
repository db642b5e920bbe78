# A tus HEAD got 503 in an overload, and 507 at a quota

**Found by** a model tester of the fixes of S3 and tus.

**Symptom.** Past `max-connections`, a `HEAD` got 503. After any failure but 423, tus-js-client starts again at byte 0.

**Cause.** Only the tus handler converted the status, and only 503. The admission and a late shutdown refuse a request before that handler.

**Fix.** A gateway also writes the node's refusals, with the same conversion, which includes 507.

**Failed attempts.** None.

**Tests.** `TestHeadPastTheConnectionLimitMakesClientsWait` in `test/tus`, and `TestOnlyTemporaryErrorsOfATusHeadGet423` in `internal/api/tus`.

**Cost.** None.
