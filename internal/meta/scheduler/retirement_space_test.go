package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

func TestAdmittedRetirementsCountTowardTheUtilizationLimit(t *testing.T) {
	f := newStripeFixture(t, 7, 1)
	volumes := []uint32{f.volume, f.addSealedVolume(volumeSize, 1, 2, 3)}
	for _, f.volume = range volumes {
		f.convert(24 * time.Hour)
	}
	f.Register(&protocol.RegisterRequest{
		Location: &protocol.Location{Address: "small"}, Rack: "rack1", Host: "small", ProcessId: []byte{1}, ObservedIndex: f.Index(),
		Disks: []*protocol.DiskStatus{{Disk: 8, CapacityBytes: volumeSize * 2}}, MaxClusterVersion: uint32(version.MaxCluster),
	})
	var isRetired []bool
	for _, f.volume = range volumes {
		isRetired = append(isRetired, slices.Contains(f.planVolume(), "RETIRE_STRIPE"))
	}
	require.Equal(t, []bool{true, false}, isRetired)
}
