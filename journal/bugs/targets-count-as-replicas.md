# The target of a move still counted: at its source's address, and for the state of an import

**Found by** model testers who read the fix of [the target that acknowledged a delete](move-target-acknowledges-delete.md).

**Symptom.** On real processes, a delete got 202 with one original replica and a target: after a server's disk was replaced, and for a forwarded delete during a move of its part.
The two other replicas can confirm the volume without that delete. The restore that would undo it was not run again.

**Cause.** Replicas were called by address, and a server whose disk is missing answers for the target on its new disk. `persistState` took any two answers,
even two of that one server.

**Fix.** An address counts once, and only if it has no target: for a delete, a recorded delete, a published map, and the tombstones that a full disk passes on.
Each call also names the expected disk, and a target on another disk refuses it.
The rule that every server has synced the tombstone or never stored the file now includes the missing source at every coordinator; this has no test of its own.

**Failed attempt.** The check at the coordinator alone. The target can learn of the move first, and a delete in that interval still got 202.

**Elsewhere.** Drops and confirmations name the replica. A part with a move gets no keys. Import settings need any two servers, not replicas.

**Tests.** `TestTargetAtTheAddressOfItsSourceAcknowledgesNoDelete`, `TestTargetThatTheCoordinatorDoesNotKnowAcknowledgesNoDelete`,
`TestTargetRefusesToPersistAnImportForItsSource` and `TestTargetOfAMoveAcknowledgesNoRecordedDelete`.
`TestFileWhoseHoldersAreLostCanBeDeleted` expected 202 from one replica and two targets. It now expects 503, then 404 for a read, and 202 after the moves.

**Cost.** With one disk replaced and another replica down or replaced, a delete takes effect but gets 503 until that replica returns or a move ends, as with targets on other servers.
A forwarded delete and the switch of an import fail then too. `DeleteRequest` has one more field.
