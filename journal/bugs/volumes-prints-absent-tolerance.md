# `admin volumes` printed a tolerance that the node had not sent

**Found by** a model tester of the operator's tools.

**Symptom.** Against metadata nodes of release 0.3.0, `SURVIVES` was 0 for a volume with three replicas.

**Cause.** Those nodes lack the field.

**Fix.** If every count is 0 and the cluster version is below 4, the table has `?`.

**Test.** `TestVolumesPrintsNoToleranceThatANodeMayHaveOmitted`.

**Cost.** Two more calls if every count is 0.
