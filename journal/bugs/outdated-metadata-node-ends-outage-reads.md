# An outdated metadata node ended a gateway's outage reads

**Found by** a model tester of the core, on real processes.

**How it showed.** The only running metadata node had missed the arrival of three volume servers. Their files got 503 at the gateway, and 200 at their replicas.

**Cause.** A node lists the servers from its local state, and the client adopted every list whose digest differed from its own.

**Fix.** The list has the node's log index. One with a lower index than the client's only adds addresses. It is not ignored, since the indexes of a rebuilt or restored log start again.

**Tests.** `TestOutageReadsContinueAfterAnOutdatedMetadataNodeStarts`, `TestOutdatedServerListRemovesNoServer`.

**Cost.** After a rebuild, a running client keeps the addresses of removed servers until the new log is as long as the old one. It calls them only during an outage.
