# A tus upload lost the collection or the expiry of its assign

**Found by** a model tester of tus and access control. Review of that code found the case of a permanent file.

**Symptom.** In a cluster without credentials, a file that was assigned as private was saved in the public collection. A lowered ttl gave an upload 503 until it expired, and a new ttl made the file of a permanent assign expire. A gateway with a limited token answered every creation with 503.

**Cause.** Without credentials, the `auth` of an assign named no volume. A ttl of 0 meant both "none" and "that of the collection". Every refusal by the cluster became 503.

**Fix.** An assign with a collection or a ttl always returns a token that names its volume, unsigned without credentials. The row marks an assign without expiry, and the final copy is checked against that. A class that the collection no longer permits gets 400, and a limited token of the gateway 403.

**Failed attempts.** None.

**Tests.** `TestUploads/class_of_an_assign` and `TestCreationChecksTheToken` in `test/tus`.

**Cost.** One lookup for the final copy of a permanent assign in a named collection. An upload that a change of the ttl refuses must be sent again. Not measured.
