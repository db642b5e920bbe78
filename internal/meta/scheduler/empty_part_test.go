package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyPartIsPlacedOnFullDisks(t *testing.T) {
	f := newFixture(t, 3)
	for server := range uint32(3) {
		f.reportFreeBytes(server+1, 0)
	}
	_, err := f.newPlanner().PlanPart(1)
	require.ErrorIs(t, err, ErrNoTarget)
	part, err := f.newPlanner().PlanPart(0)
	require.NoError(t, err)
	require.Len(t, part.Replicas, 3)
}

func TestEmptyPartIsPlacedWithADeadServer(t *testing.T) {
	f := newFixture(t, 3)
	f.health[1] = Dead
	part, err := f.newPlanner().PlanPart(0)
	require.NoError(t, err)
	require.Len(t, part.Replicas, 3)
	f.health[2] = Dead
	_, err = f.newPlanner().PlanPart(0)
	require.ErrorIs(t, err, ErrNoTarget)
}

func TestEmptyPartsAreSpreadOverDisksOfUnequalUtilization(t *testing.T) {
	f := newFixture(t, 6)
	f.addSealedVolume(volumeSize, 1, 2, 3)
	partCounts := map[uint32]int{}
	for range 200 {
		part, err := f.newPlanner().PlanPart(0)
		require.NoError(t, err)
		for _, replica := range part.Replicas {
			partCounts[replica.Server]++
		}
	}
	for server := range uint32(6) {
		require.InDelta(t, 100, partCounts[server+1], 50, "server %d", server+1)
	}
}
