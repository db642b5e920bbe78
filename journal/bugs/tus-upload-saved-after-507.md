# A tus upload that got 507 could be saved later

**Found by** a model's review of the guarantees.

**Symptom.** A `PATCH` got 507 at a quota or on full disks. Once there was room, any `HEAD` of its URL completed the upload, although 507 promises that an upload is never saved.

**Cause.** The gateway passed on the refusal of one part or one copy as that of the whole upload.

**Fix.** Only a creation gets 507. A failed one has no `Location`, so nobody can resume it. A `PATCH` gets 503, which leaves the outcome open, with the cause in its message.

**Rejected.** Terminating the upload at the 507. A short lack of space would then discard gigabytes that a client has sent.

**Tests.** `TestOnlyATusCreationGets507`, and `checkCollections` in `test/tus`.

**Cost.** A client cannot tell full disks from an outage by the status of a `PATCH`. The gateway's metrics still count it as 507.
