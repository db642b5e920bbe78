# `admin finalize` succeeded at a node that was not upgraded

**Found by** a model tester of the operator's tools.

**Symptom.** With the first metadata node still on 0.2.0, the command printed "The cluster version is already 2." and exited with 0.

**Cause.** The answering node finalizes its own release.

**Fix.** The command first asks that node for its version. To compare the reply was rejected: a node of 0.2.0 would by then have raised the version from 1 to 2, and ended the rollback to 0.1.0.

**Tests.** `TestFinalizeRefusesAnOlderMetadataNode`.

**Cost.** This refusal names only the one node.
