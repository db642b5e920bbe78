# A volume switched before all its replicas were imported

**Found by** a model tester of the import. The two other ways to miscount were its leads.

**Symptom.** After `volume.configure.replication` from 000 to 002, a volume switched after 1 of 3 replicas. Files that this one lacked got 404, and returned after their deletes. A lowered replication never switched.

**Cause.** SeaweedFS writes the new replication to the `.vif` file, and the importer read the superblock. Replicas were also counted by host name and path, so a renamed host or a moved replica counted twice.

**Fix.** The `.vif` file overrides the superblock, and the masters' list of servers is a lower bound. A replica's earlier name is dropped if its file has the same inode, change time and
last bytes, or is gone from this host. When a server leaves the masters' list, all replicas need another pass.

**Rejected.** Identifying a replica by its content: `volume.fix.replication` makes identical copies, which must count.

**Tests.** `internal/importer/replicas_test.go`.

**Cost.** One lookup at the old masters for each pass. While none answers, a forwarded volume is refused.
