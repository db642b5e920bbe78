package metadata_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// A volume server erases a dropped volume, and keeps an unknown one.
func TestVolumeWithoutEvidenceIsNotDropped(t *testing.T) {
	state := metadata.New(1)
	records := dumpState(t, state)
	cluster := metadata.RecoveredCluster{NextVolume: 10, UnknownVolumes: []*metadata.VolumeRange{{First: 2, Last: 3}, {First: 6, Last: 9}}}
	require.NoError(t, cluster.WriteTo(records))
	records.restore(t, state).Install(1, maps.All(map[uint64][]byte{}))
	var dropped []uint32
	for id := range uint32(12) {
		if state.FileState(id, 0) == metadata.Deleted {
			dropped = append(dropped, id)
		}
	}
	require.Equal(t, []uint32{1, 4, 5}, dropped)
}
