# A gateway let caches keep expiring files

**Found by** a model tester of collections and tokens.

**Symptom.** A gateway without `cache-max-age` sent the volume servers' `max-age=86400` for a file with a ttl, so a CDN kept it after its delete.

**Cause.** The volume server combined its own setting with the file's remaining lifetime, and the gateway took the result for the collection's setting.

**Fix.** The volume server passes the remaining lifetime on, and the node that replies applies its own setting up to that limit. Both need this release.

**Test.** `TestExpiringFileGetsTheCacheAgeOfTheReplyingNode` in `test/collections`.

**Cost.** About 20 bytes in the reply for such a file.
