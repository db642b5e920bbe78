# A gateway failed slow forms, and could not renew a token without the api scope

**Found by** a model, from the limits of [an earlier fix](gateway-token-failures.md), and a model tester of the HTTP interfaces.

**Symptom.** A form whose fields took until after its id's expiry got 503 `sealed`. Without a spool file, fields of 30 s after the file got 503. With an `assign` token at the gateway, an upload that outlasted its token failed.

**Cause.** No replica has a request while the gateway reads fields, or it ends the request as stalled. Only an `api` token could issue upload tokens.

**Fix.** From 30 s before the expiry, the gateway announces a form or a gzip body to a replica every 5 s, which delays the seal. So it can buffer such a body 150 s longer, unless the replica is of 0.2.0.
A caller with the `assign` scope can exchange an expired upload token for one with the same key and limits. It could assign new ids anyway.

**What remains.** A gateway without any token cannot renew, since nothing tells it from the token's holder. Streamed forms without a spool were [fixed later](slow-fields-without-spool.md).

**Tests.** `TestSlowFormsAtAGateway` in `test/frontdoor`, which waits 75 s, and `TestRenewalKeepsTheKeyAndTheLimitsOfAnUploadToken`.

**Cost.** Two procedures, which nodes of 0.2.0 lack. A seal waits up to 17 s after such an upload.
