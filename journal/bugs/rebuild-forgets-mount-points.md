# A rebuild forgot the mount points of a server without a mounted disk

**Found by** a model, while it fixed [writes under mount points](unmounted-disk-is-written.md).

**Symptom.** The metadata was rebuilt while all disks of a server were unmounted. The server made their mount points new disks.

**Cause.** Only the server's last heartbeat and its own disks recorded the mount points.

**Fix.** Each replica in a volume's description has its directory and mount point, so the catalogs of other servers store them. A rebuild copies them to its disks, and they stand for the server's heartbeat until it sends one.
Refusing every empty directory after a rebuild was rejected: a server with replaced disks must start.

**What remains.** A directory is forgotten if none of its volumes has changed under cluster version 3 since it was mounted there, or if no other replica of those is present.

**Test.** `TestRecoveryKeepsTheMountPointsOfAServerWithoutAMountedDisk` in `test/fencing`.

**Cost.** Three paths in each volume of a change feed and a catalog. Unmeasured.
