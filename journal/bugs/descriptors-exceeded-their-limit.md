# Nodes and commands exceeded their limit on descriptors

**Found by** model testers of the HTTP interfaces, the storage and the commands.

**Symptom.** Under a low `RLIMIT_NOFILE`, slow uploads or many volumes made a node reset new connections. `put` and `get -` failed, and blamed the cluster.

**Cause.** Only `max-connections` followed the limit, and counted one descriptor for an upload that takes three. The file caches, the 3,072 reserve connections,
the client's idle connections and the commands' parallelism were constants.

**Fix.** The package `descriptors` divides the limit once, and each of them takes its share. A disk that gets `EMFILE` also closes a cached file, and tries again.

**Tests.** `TestMaxConnectionsLeavesDescriptorsForStreamedUploads`, `TestReserveConnectionsFitTheDescriptors`, `TestDisksShareTheDescriptorsForCachedFiles`,
`TestFileCacheEvictsAFileWhenDescriptorsRunOut` and `TestPutAndGetFitTheLimitOnDescriptors`.

**Cost.** Below a limit of about 65,600, a node accepts fewer connections than before, down to half as many. Files are reopened more often below 16,400 for each disk. Not measured.
