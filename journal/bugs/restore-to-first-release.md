# Metadata that was restored to 0.1.0 was obeyed

Found by a model tester of the operator's tools.

**Symptom.** After the finalize, the metadata hosts were restored to their backup of 0.1.0, with its binary. Nothing halted, 200 of 350 files were erased, and lookups of newer volumes got 404.

**Cause.** Only the metadata nodes checked positions, and 0.1.0 ignores them. Servers, gateways and Go clients accepted its replies.

**Fix.** A server that has a position refuses a reply without one. Until a reply has one again it sends only a probe, so it erases nothing, answers 503 and fails `/readyz`.
A gateway or Go client learns the cluster version within 10 s. Once that is 3, it refuses to connect to a node of an earlier release.

**What remains.** The processes of 0.1.0 answer HTTP callers themselves, and gateways and clients that start after the restore. No fix is possible. From their start until a later release first contacts them, they
and such a caller have the disks, programs and messages of a cluster that was never upgraded, where the same answers are right and must be given. The caller knows no other node to ask.

A contact would not end it either. We read the procedures and the exits of 0.1.0: none halts a node on a server's request, and none makes it withhold the 404 for a volume that it lacks.

**Tests.** `TestMetadataThatChecksNoPositionIsRefused`. `TestRestoreWithTheFirstReleaseDeniesNoFile`, in `make test-upgrade`, checks the client, and has the direct lookup as an expected failure.

**Cost.** One atomic load for each call. A client that has seen version 3 must be restarted to use a new cluster of an earlier release at the same addresses.
