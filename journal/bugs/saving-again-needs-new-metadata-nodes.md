# Saving a file again was refused during an upgrade

**Found by** a model tester of the backup, by reading the code.

**Symptom.** `restore --deleted-since` and `put --manifest` failed while a metadata node ran release 0.4.0, whatever the collection.

**Cause.** The client refused every assign whose node had ignored `has_exact_ttl`. That field matters only in a collection with a ttl.

**Fix.** After such a reply, the client reads the collection's settings, and refuses only if it has a ttl.

**Test.** `TestRelease040AssignsAnExactTTLOnlyInACollectionWithoutTTL`.

**Cost.** One more call for each such assign from a node of release 0.4.0; not measured.
