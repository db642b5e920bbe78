# The delete of a reissued id destroyed a saved file

Found by a model tester of the documented limits.

**Symptom.** A restored node beside two that were cut off issued ids again. Their deletes, also the client's own clean-up, destroyed 5 to 20 saved files in the rebuild.

**Cause.** The restored node took over the confirmation of nodes that had had no majority, so the open volumes were not drained. The rebuild united the tombstones of both histories.

**Fix.** Two independent ones.

1. A confirmation holds only while the processes that have had one are a majority in contact. Any other majority asks the volume servers, and drains the open volumes.
   Dropping it at every loss of the majority would drain all volumes after a mere stall, so a node also tells its peers whether it ever had one.
   A model tester of this fix paused the two nodes instead. They then read positions that had waited in their sockets, and confirmed the restored node in 11 of 13 runs.
   So a position now counts only if it echoes a nonce from after the silence. Buffered messages could also pass for the agreement of all nodes, or for a volume server's confirmation, and no longer do.
2. A rebuild asks each node which sources it lacks. A key that those saved, and that only the node's side deleted without its commit, is kept and listed. The volume
   records the key, so that no disk repeats the void tombstone, and a replica that stored one is copied anew.
   The same tester saw such files stay at two copies if that replica missed the rebuild, so a single absent replica is copied anew too.
   The comparison also took an emptied node for a halted one, and so refused a cluster with a node of 0.2.0. A node now says which it is.

**What remains.** Nodes that resume from a snapshot of their memory can still issue an id again. A peer of release 0.2.0 echoes no nonce, so its buffered positions count.

**Tests.** `TestConfirmationLapsesWhenTheMajorityNeedsARestartedNode`, `TestLapseEndsOnlyWithPeersThatHaveNotRestarted`, `TestPositionsBufferedDuringAPauseRenewNoConfirmation`,
`TestRecoveryKeepsAFileThatOnlyADivergedHistoryDeleted`, `TestAbsentReplicaOfADisputedFileIsCopiedAgain`, `TestEmptiedNodeStartsNoSearchForDisputes`.

**Cost.** A node that was cut off for 1.5 s waits for up to two exchanges of positions. Restarting a third node while two are down now drains the open volumes. A listed key whose delete was
meant for the saved file is served until the operator repeats it. The delays are unmeasured.
