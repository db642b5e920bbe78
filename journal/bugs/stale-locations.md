# Three locations after moves were reported as stale

**Found by** the outside check of 0.2.0 on separate machines; see [the final runs](../overlapping-faults.md#the-final-runs).

**Symptom.** Lookups were right for 8 to 100 s after each move. Then, across the restart of a replica's server on a full disk, they named the source or omitted the destination.

**A lookup cannot precede an acknowledged move.** `admin move` ends after a linearizable listing lacks the source, so the removal is chosen, and a majority has accepted it. A later read round meets that majority,
and reports either the batch with the volume's conflict key, or a barrier above it. The lookup waits for that slot, and then reads a record that only later commands and later snapshots replace. An assign
does the same, and discards the keys of an older epoch. The check sends these requests to metadata nodes, so no cache is involved.

**Cause.** The check knows only the moves that it ordered, and the repairs after faults that lose disks. It reports any other change of the replicas as stale. A [restart on a full disk](restart-on-full-disk.md) made 0.2.0
move complete replicas by itself, in one reproduction onto the source of an earlier move. That fits all three reports: the lookups had been right before, each change followed such a restart, and one lookup
showed a move in progress. The histories are lost, so this is an inference.

**Fix.** None beyond that of the restart. The check is unchanged, and would also report the rightful move of an incomplete replica off a full disk.

**Also seen.** A lookup does not wait for a registration, so a lagging node can name the previous address of a server that has just changed it. No promise covers that.

**Tests.** `TestLookupDoesNotReturnAVolumeWithAnUnappliedMove` in `internal/metaserver` is deterministic. `TestNodeThatMissedAMoveNeverNamesItsSource` in `test/fencing` moves a replica past
a node that is cut off or down; without the wait for the conflict key, it failed in one run of three.
