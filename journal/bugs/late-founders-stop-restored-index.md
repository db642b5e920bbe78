# A restored index stopped with three intact nodes

**Found by** a model's reading of the separation of bootstraps, before a release had it.

**Symptom.** Two nodes missed the start of a restore, and two of the other three lost their disks. The three intact nodes never served.

**Cause.** A node joined a bootstrap only if a majority had its incarnation, since one peer may have the directory of an [earlier restore](earlier-restore-halts-index.md).

**Fix.** Nodes that were bootstrapped together have the same waiver, and an index that serves changes the archive, and with it every later waiver. So a node also joins one peer that has its waiver and has never seen it take part, if its own log is empty and it has heard no majority for 2 s.

An earlier restore passes that test only if it has the same point, has archived nothing, and never saw the node. The disks then equal those of the bug, and the earlier restore continues.

**What remains.** The two nodes were bootstrapped after the others had served. These executions leave the same disks:

1. Nodes 0, 1 and 2 are restored and serve. Nodes 3 and 4 are bootstrapped late, and 1 and 2 lose their disks.
2. The same three serve. To undo their writes, the restore is repeated while node 0 is down, and has reached only nodes 3 and 4.

The first should serve the writes, and the second must not. A replaced node has no waiver, so two late nodes also wait if only such a node remains.

**Tests.** `TestRestoredIndexServesWithThreeIntactNodes`, `TestRepeatedRestoreIgnoresAStaleNodeWhileOnlyTwoFoundersRun`. The remaining case is the expected failure in `TestRestoredIndexServesWithTwoNodesThatWereBootstrappedLate`.

**Cost.** Nine bytes in each announcement to a node that has not joined.
