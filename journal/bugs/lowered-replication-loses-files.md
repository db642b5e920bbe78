# After a lowered replication, one old replica could delete files

**Found by** following a model tester's lead.

**Symptom.** `volume.configure.replication` lowered 002 to 000. One of the three replicas had lost an upload, and had had a vacuum. Without forwarding, the import left that file out.

**Cause.** The configured replication said how many replicas must lack a file, although SeaweedFS keeps the surplus ones.

**Fix.** Two must lack it if the history names several replicas, and a superblock or an earlier pass shows a higher replication.
If all replicas were vacuumed since the change and before the first pass, nothing tells them from one replica that has moved.

**Test.** `TestLoweredReplicationLetsNoSingleReplicaDeleteAFile`.

**Cost.** One number in the history.
