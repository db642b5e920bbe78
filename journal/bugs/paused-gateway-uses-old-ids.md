# A paused gateway took its prefetched ids for new

**Found by** a model tester of collections and tokens.

**Symptom.** After `collection set --ttl 0` had returned, a gateway that had been paused saved 83 of 200 files with the old ttl. It also saved files with its own revoked token.

**Cause.** The Go client counted an id's 200 ms from the moment at which it read the reply. Both commands wait for that time before they return.

**Fix.** An id ages from the start of its call. Its age, and that of a gateway's verdict on a token, now also follows the wall clock, which runs while a machine is suspended.

**Other caches.** The nodes' leases on named tokens and on the cluster's time already began with their calls. Cached locations, also those of SeaweedFS, only route a request, which the server checks.
A controller's clock reading is a lower bound, so it must age from the reply.

**Test.** `TestPrefetchedIDAgesFromTheStartOfItsAssign` in `client`. No test suspends a machine.

**Cost.** While an assign takes 200 ms or more, each upload makes its own. Not measured.
