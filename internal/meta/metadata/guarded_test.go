package metadata_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func newGuardedPause(id, baseRevision, minRevision uint64, isPaused bool) *metadata.GuardedCommand {
	return &metadata.GuardedCommand{
		Guard: &protocol.CommandGuard{Id: id, BaseRevision: baseRevision}, MinRevision: minRevision,
		Command: metadata.Encode(&metadata.ConfigureCluster{RepairPaused: &isPaused}),
	}
}

func TestLogRefusesLateCopiesAfterSnapshotEvictionAndRebuild(t *testing.T) {
	c := newCluster(t)
	first := newGuardedPause(1, 1, 1, true)
	require.Nil(t, c.Apply(first))
	require.True(t, c.Settings().RepairPaused)
	require.Nil(t, c.Apply(newGuardedPause(2, 2, 1, false)))

	dumpState(t, c.State).restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.NotNil(t, c.Apply(first).(*metadata.GuardRefusal).Record)
	require.Equal(t, &metadata.GuardRefusal{Revision: 3}, c.Apply(newGuardedPause(3, 2, 1, true)))

	const nextRevision = 1000
	for revision := uint64(3); revision < nextRevision; revision++ {
		require.Nil(t, c.Apply(newGuardedPause(revision, revision, 1, false)))
	}
	require.Equal(t, &metadata.GuardRefusal{Revision: nextRevision, MayBeEvicted: true}, c.Apply(first))

	const rebuiltRevision = protocol.EpochsPerRecovery + 1
	require.Equal(t, &metadata.GuardRefusal{Revision: rebuiltRevision, MayBeEvicted: true}, c.Apply(newGuardedPause(1, nextRevision, rebuiltRevision, true)))
	require.False(t, c.Settings().RepairPaused)
}

func TestGuardedCommandHasConflictKeysOfItsContent(t *testing.T) {
	encoded := metadata.Encode(&metadata.GuardedCommand{MinRevision: 1, Command: metadata.Encode(new(metadata.ConfigureCollection))})
	require.Equal(t, []uint64{metadata.CollectionsConflictKey}, newCluster(t).AppendConflictKeys(nil, encoded))
}
