# One volume server without the new token key failed a quarter of the S3 GETs

**Found by** a model tester of the [fix for ended tokens](gateway-with-an-ended-token.md), which caused it.

**Symptom.** One of four volume servers had missed a key rotation, and about 100 of 400 S3 GETs got 500.

**Cause.** That server accepted the gateway's connection as anonymous, and answered reads of a reserved collection with `PermissionDenied`, after which a client tries no other replica.

**Fix.** It answers with the refusal of the token, which is `Unauthenticated`, as for every other call that needs a role.

**Failed attempts.** None.

**Test.** `TestReadOfAReservedCollectionGetsTheRefusalOfTheToken`.

**Cost.** Not measured.
