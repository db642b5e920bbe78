# A file that no old replica had any more was served after the switch

**Found by** a model tester of the operator's tools, with random histories on SeaweedFS 4.18.

**Symptom.** A failed upload reached one replica, and was imported. It was deleted at SeaweedFS, and that replica was replaced. The id got 200 after the switch.

**Cause.** SeaweedFS writes no tombstone for a file that it lacks, and the importer noticed an absence only after a vacuum.

**Fix.** The history has the absences of all replicas. A file that all lack is deleted if one has had a vacuum since its import. Otherwise it is refused, until `smalti rm` or `--switch` decides.
Deleting it too would be wrong: replicas that were restored from a backup have the same bytes. A volume whose replicas were all imported read-only gets no such refusal any more.

**Tests.** `TestImportedFileThatNoReplicaHasIsRefused` and `TestVacuumedDeleteOfAFileThatOneReplicaHadIsApplied`.

**Cost.** About 20 bytes of history for each key that a replica lacks. After a replica was rewritten and lacks a key, the others need another pass.
