# A long upload never learned a replica's new address

Found by a model tester who checked a record of requests.

**How it showed.** During uploads of 29 s, the two other replicas restarted in turn, each at a new address. Two ran at all times, and 3 of 3 uploads got 503.

**Cause.** The coordinator resolved its peers once, and each retry dialed those addresses.

**Fix.** Each stream, ping and read of an upload's content resolves the replica's present address. The notice after the commit still goes to the first one, so a replica that has moved asks the metadata instead.

**Test.** `TestVideoFollowsAReplicaToItsNewAddress`.

**Cost.** One more map lookup for each stream; not measured.
