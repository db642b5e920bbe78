package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestGrantAgeRestartsWhenTheCompactionEnds(t *testing.T) {
	status := metadata.VolumeStatus{
		Volume:   &metadata.Volume{ID: 1, Replicas: []metadata.ReplicaPlacement{{ID: 1}}, CompactingReplica: 1, CompactionGrant: 1},
		Statuses: make([]metadata.ReplicaStatus, 1),
	}
	ages, endTime := ageTracker{}, time.Now()
	ages.observe(status, endTime.Add(-time.Minute))
	status.Statuses[0].FinishedCompactionGrant = 1
	require.Zero(t, ages.observe(status, endTime).CompactionGrant)
	require.Equal(t, time.Second, ages.observe(status, endTime.Add(time.Second)).CompactionGrant)
}
