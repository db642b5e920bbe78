# An empty index node followed an earlier bootstrap

**Found by** a model tester of the fix in [earlier-restore-halts-index.md](earlier-restore-halts-index.md), of which it is a regression.

**Symptom.** A host returned with the directory of an earlier restore of the same point. A replaced node copied its checkpoint, and then answered 404 for an
acknowledged object. A replaced or newly restored node also relayed its disk versions, so the intact nodes stopped voting.

**Cause.** A node without a history accepted every peer, and the transfers of journals and checkpoints compared only the cluster id. Empty starts were not separated at all.

**Fix.** Each index node stores its incarnation, and takes messages, journals, checkpoints and statuses only from peers with the same. A node without one adopts that of a
majority, or that whose first batch it has accepted. A founding node of the first bootstrap adopts any, since none precedes it.

**Failed attempt.** Counting each node that does not recover as a founder. A replaced node that had recovered before the first command then adopted the earlier bootstrap.

**Tests.** `test/indexnode/bootstraps_test.go`.

**Cost.** Nine bytes in each message of the index log, and one file. After a restore or an empty start, a founding node that has missed the first command needs a majority
of the others to join. Nodes of release 0.4.0 send no incarnation, and match any. Time was not measured.
