# A limited token probed another collection's private file

**Found by** a model tester of collections and tokens.

**Symptom.** At a gateway, a conditional `DELETE` got 412 or 403, depending on the file. That confirmed its checksum, and 31 requests gave its time.

**Cause.** The gateway read the file with its own token, and forwarded the caller's only with the delete.

**Fix.** The conditions are read in the context of the authorized caller, so the metadata node refuses the read token.

**Test.** `TestTokensReachNoOtherOwnersFiles` in `test/access`.

**Cost.** None.
