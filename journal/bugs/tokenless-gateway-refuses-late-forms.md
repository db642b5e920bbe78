# A gateway without a token refused forms that started late

**Found by** a model tester of the import and the gateway. No release has the bug.

**Symptom.** A form that started 15 s before its upload token ended, and lasted 22 s, got 401. A volume server saved it.

**Cause.** The gateway buffered a form or gzip body for 150 s more, even past the end of a token that it could not renew.

**Fix.** A gateway without a token starts to stream 30 s before the upload token ends, or after 1 s if that time has passed.
The first fix took a `monitor` token for one that can renew, and opened no stream while it read the fields before the file, as another model tester found.
Such a gateway now passes a form that starts after its id's expiry to a replica at once, unparsed. One with `Content-MD5` or a name in the URL was [fixed later](gateway-refuses-slow-fields.md).

**Test.** `TestBufferingEndsBeforeATokenThatCannotBeRenewed` in `internal/gateway`, and `TestLateFormAtAGatewayThatCannotRenew`.

**Cost.** An unparsed form is not hedged. In a parsed one, a slow field after the file can look like a stall to the replica.
