# An import can undo a request that one old replica has lost

**Found by** a review of the importer's limits. [Refusing conflicts](../import-conflicts.md) has fixed it. It concerns only requests that are sent directly to SeaweedFS.

**Why no import can be right.** In each row, two histories leave the same bytes on the disks of the replicas A and B, and need opposite results.

| On disk | One history | The other |
|---|---|---|
| A has a file, B lacks it, and both are vacuumed | A has lost its delete | B has lost its upload |
| A has X, with a later time than the Y of B, and both are vacuumed | A has lost the overwrite Y, and its clock is ahead | B has lost the overwrite X |

The importer kept the file, and the later time. SeaweedFS itself gives either answer.

**Failed attempt.** Refusing each file that a replica lacks after a new vacuum [stopped ordinary migrations](routine-vacuum-stops-import.md), since every failed upload leaves that state.
The refusal stayed where an earlier pass has seen the file on B. A vacuum of A ended it, even a routine one.

**Related limits.** Smalti learns of a direct request only from a pass, and SeaweedFS cannot be made to accept a delete. So those [limits](../../docs/imports.md#limits) stay.

**Test.** `TestRequestThatOneReplicaHasLostIsKept` in `internal/importer`.
