# A file with a control character in its type could not be deleted

**Found by** a model tester of the import. No release has this bug.

**Symptom.** The forwarded delete of a chunk manifest with such a type always got 503.

**Cause.** `net/http` cannot parse the reply to [the HEAD that precedes a delete](fault-check-rejects-unchecked-cookie.md), and any failure of that ended the request.

**Fix.** Only timeouts at all servers end it. Otherwise the delete is sent with an unconfirmed cookie, and still gets 503 if most servers do not answer. Against SeaweedFS 4.18, it now gets 202.

**Also examined.** SeaweedFS 4.18 checks no cookie of an empty file: a direct read with a wrong one gets 200. So a forwarded delete with a wrong cookie deletes that file there, and gets 202.
Only the id with the wrong cookie is recorded. The manual states this limit of the old cluster.

**Test.** `TestDeleteNeedsNoParsableReplyToItsHead`.

**Cost.** If one server refuses connections and the others hang, the 503 takes a second timeout.
