# A restored index stops with three intact nodes (open)

**Found by** a model's reading of the separation of bootstraps, before a release had it.

**Symptom.** Two nodes miss the start of a restore, and two of the other three lose their disks. The three intact nodes never serve.

**Cause.** A node joins a bootstrap only if a majority has its incarnation, since one peer may have the directory of an [earlier restore](earlier-restore-halts-index.md).

**Failed attempt.** Nodes that were bootstrapped together have the same waiver, and an index that serves changes the archive, and with it every later waiver.
So a node also joined one peer that had its waiver and had never seen it take part. A model tester of that fix repeated a restore whose first run had archived nothing.
The waivers were equal, and all five nodes continued the first run: an object of the restore point got 404, and after a repeated empty start a discarded access key still worked.
That is worse than a 503, so the fix was undone.

**Why it stays.** These executions leave the same disks and the same archive:

1. Five nodes are restored. Nodes 0, 1 and 2 serve, and archive nothing yet. Nodes 1 and 2 lose their disks.
2. The same three serve. To undo their writes, the restore is repeated while node 0 is down, and has reached only nodes 3 and 4.

The first should serve the writes, and the second must not. Only an id that the operator gives to all nodes of one restore could separate them.

**Tests.** The expected failure in `TestRestoredIndexServesWithThreeIntactNodes`. `TestRepeatedRestoreIgnoresAStaleNodeWhileOnlyTwoFoundersRun` fails with the attempt.
