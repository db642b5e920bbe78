# A rebuild would have lowered the cluster version

Found by a model tester of the operator's tools, before the release of cluster version 3.

**Symptom.** After a rebuild, a volume server of 0.2.0 joined a cluster that had been at version 3.

**Cause.** A rebuilt state always had version 2.

**Fix.** It gets the highest version that a source reports, or that a position or a volume's format proves. The binary's highest would prevent the rollback of an unfinalized cluster.

**Tests.** `TestPositionSuppliesTheHighestVolumeAndTheClusterVersion`.

**Cost.** One field in a source's description.
