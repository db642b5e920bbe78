package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// The planner's wait for the source of a move ends by this age.
func TestSealedVolumeAgesDuringAMove(t *testing.T) {
	ages, start := ageTracker{}, time.Now()
	volume := &metadata.Volume{ID: 1, State: metadata.Sealed, Replicas: []metadata.ReplicaPlacement{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Replaces: 1}}}
	require.Zero(t, ages.observe(metadata.VolumeStatus{Volume: volume}, start).State)
	require.Equal(t, time.Minute, ages.observe(metadata.VolumeStatus{Volume: volume}, start.Add(time.Minute)).State)
	volume.Replicas = volume.Replicas[:3]
	ages.observe(metadata.VolumeStatus{Volume: volume}, start.Add(time.Minute))
	require.Empty(t, ages)
}
