# A gateway could not resume a private download after its token's expiry

**Found by** a model tester of access control.

**Symptom.** A slow download through a gateway ended early when its volume server restarted.

**Cause.** The gateway presented the caller's expired read token to the next replica.

**Fix.** Once a replica has accepted the caller's token, the gateway continues that download with a token that it has issued for itself.
A read token cannot renew itself, because its holder could then keep it valid forever. So a gateway without an `api` token still cannot resume.

**Test.** `TestGatewayResumesAPrivateDownloadAfterItsTokenHasExpired`.

**Cost.** Two more calls for such a resumption. Not measured.
