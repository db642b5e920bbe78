# Upgraded gateways can starve one of 0.4.0 (open)

**Found by** a model tester of the fixes to S3.

**Symptom.** After the finalize, with 16 hot keys, 9 to 13% of the writes of a gateway of 0.4.0 to those keys got 503 after 10 s. With one hot key, none did.

**Cause.** Such a gateway's writes have no guard. At first they passed every reservation, and starved the upgraded gateways. Now one reserved fence refuses their whole batch, and they cannot reserve one themselves.

**Not fixed,** and it has no test yet. It ends when that gateway is upgraded.
