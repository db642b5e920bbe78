# A rollback of the index by its last seconds was undetected

**Found by** a model tester of the name index.

**Symptom.** A majority started on copies that lacked only unarchived commands. It denied an object whose PUT a running gateway had acknowledged.

**Cause.** Only the archive and the other index nodes witnessed the log, and [the archive](rolled-back-index-serves.md) is up to 5 s behind, or any time while it cannot advance.

**Fix.** Each result has the log's position, and a gateway sends the last one with every request. A node whose log lacks it halts. A position from before a restore belongs to another incarnation, and is ignored.

Gateways restart too, so from cluster version 5 on a node answers a write only after volume servers in two failure domains have synced its position. The metadata selects up to nine such witnesses.
A position goes to three, and to all after 0.1 s. Concurrent writes share a call, and concurrent calls a sync. Claims and holds do not wait, so a PUT waits once, and a backup needs no witness.

After a restart of a majority, the index answers 503 until the silent witnesses are all in one domain. The status names them. A drain, a declaration of loss or a restore ends that wait; time does not.
A server replaces a position of another era only for a node that has read it, so one that returns late still halts the index.

**Rejected.** The metadata log as the witness: it usually shares the hosts and their snapshots, and a rebuild loses it. Waiting for the minority's journals: a running minority is a witness already, and an absent one may be lost, which the index must tolerate.
Two of three fixed servers: the loss of two servers would stop all writes. Any two of all servers: two absent servers of 600 would block a restart.

**Failed attempts.** Checking a log that is still empty: running gateways then halted a newly restored index, which the system simulation found. Sending the position after the reply, and taking silence for agreement: a model's review showed that both miss rollbacks.

**Regressions,** which a model tester found before a release had them. A full disk could not create the position's file, so deletes failed; each disk now allocates it in advance. Two host names of one machine counted as two domains.
A dead rack stayed a witness after its repair, so the loss of a second one stopped all writes; a silent server without replicas now counts only for a restart. The advice named only a drain, which a cluster of three servers refuses.
A server answered the comparison while the disk with its last position was still being opened; it now counts as silent until then.

**Open.** Model testers found two costs of the fix on real processes. Both are expected failures in `test/fencing/index_witness_limits_test.go`, which sends an index node's calls to the volume servers and applies its quorum rules.

- A server whose disk hangs at its start stays silent, even after the cluster has removed that disk. Two of them in different domains block a restart of the index until `umount --lazy` or a drain of the server. The removal alone does not show that the disk lacks the last position.
- A volume server that starts during a metadata outage has no admitted disk, and refuses each position. S3 deletes get 503 if the other witnesses are in one domain, until the metadata returns.

**No fix is possible** if no disk or process that is present has the position. These two executions leave the same bytes on every disk that is present:

1. A gateway uploads the file of a PUT. Before it sends the command, the site loses power. The minority of the index nodes and one witness stay down, and another witness returns on an empty disk.
2. The same, but the majority's disks are copied at that moment. The command commits, those two witnesses sync its position, and the client gets 200. The majority starts on the copies.

The first must serve without the object, and no node can tell the second from it. A drain of a silent witness has the effect of the empty disk. Before cluster version 5, servers may run 0.4.0, which keeps no position.

**Tests.** `test/indexnode/witness_test.go` and `volume_witness_test.go`, `test/fencing/index_archive_test.go`, `test/nameindex/rollback_test.go`, `internal/cluster/replicaset/witness_test.go`. The remaining case is the expected failure in `TestRollbackOfUnarchivedWritesIsDetected`.

**Cost.** About 35 bytes in each request and result. Each write waits for one or two more syncs, and while writes arrive, one disk of each of three volume servers syncs continuously.
In three alternating runs of 1,000 sequential PUTs of 4 KiB to `smalti dev`, on four busy cores, the medians were 11.6, 13.2 and 13.8 ms before, and 13.4, 14.3 and 13.6 ms after. Hard disks were not measured.
While the volume servers of each zone were paused or had syncs of 2 s, and after the kill of a zone, none of 1,100 PUTs failed, and the longest took 77 ms.
Deletes, empty objects and changes of buckets and keys now need two witnesses too. An index node that starts while the metadata is down answers no write, and a volume server that does so is no witness, since its disks are not admitted. Two silent witnesses in different domains block a restart of a majority.
