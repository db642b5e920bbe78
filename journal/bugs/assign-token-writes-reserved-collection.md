# An assign token wrote into the index's archive

**Found by** a model tester of collections and tokens.

**Symptom.** `smalti put --collection .index` succeeded with an `assign` token. One file became the newest restore point, and another halted the index nodes at their next start.

**Cause.** Only the HTTP API refused the reserved names. The assign of the binary protocol checked no role.

**Fix.** An assign in `.index` needs a node's certificate. One in `.objects` or `.uploads` needs an unlimited `api` token, which also writes the rows that own those files. `smalti put` refuses all three names.

**Test.** `TestTokensReachNoOtherOwnersFiles` in `test/access`.

**Cost.** None.
