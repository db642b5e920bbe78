package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// reportTwelveDisks registers a server with twelve disks, the last faultyCount of which have health.
func (f *fixture) reportTwelveDisks(faultyCount int, health protocol.DiskHealth) uint32 {
	var all, working []*protocol.DiskStatus
	for index := range 12 {
		status := &protocol.DiskStatus{Disk: uint64(100 + index), Path: fmt.Sprint("/disk", index), CapacityBytes: diskSize, FreeBytes: diskSize}
		if index >= 12-faultyCount {
			status.Health = health
		}
		if all = append(all, status); status.Health != metadata.DiskFailed {
			working = append(working, status)
		}
	}
	server := f.Register(&protocol.RegisterRequest{Location: &protocol.Location{Address: "large:1"}, ProcessId: []byte("large"), Disks: working})
	f.Heartbeat(&protocol.HeartbeatRequest{Server: server.ID, Disks: all})
	return server.ID
}

func TestFaultyDiskIsReplacedAfterADelay(t *testing.T) {
	const never = 24 * time.Hour
	for _, test := range []struct {
		health        protocol.DiskHealth
		faultyCount   int
		expectedDelay time.Duration
	}{
		{metadata.DiskFailed, 1, failedDiskDelay},
		{metadata.DiskFailed, 3, failedDiskDelay},
		{metadata.DiskFailed, 4, DefaultRepairGracePeriod},
		{metadata.DiskSlow, 1, DefaultRepairGracePeriod},
		{metadata.DiskSlow, 4, never},
	} {
		t.Run(fmt.Sprint(test.faultyCount, " ", test.health), func(t *testing.T) {
			f := newFixture(t, 8)
			server := f.reportTwelveDisks(0, metadata.DiskHealthy)
			volume := f.addSealedVolume(gibibyte, 1, 2, server)
			f.reportTwelveDisks(test.faultyCount, test.health)
			f.faultAge = test.expectedDelay - time.Second
			require.NotContains(t, f.step(volume, Ages{}), "ADD_REPLICA")
			if f.faultAge = test.expectedDelay; test.expectedDelay != never {
				require.Contains(t, f.step(volume, Ages{}), "ADD_REPLICA")
			}
		})
	}
}

func TestNewVolumesAvoidASlowDiskUnlessAllAreSlow(t *testing.T) {
	for _, test := range []struct {
		serverCount, slowCount uint32
		isUsed                 bool
	}{{8, 1, false}, {3, 1, true}, {8, 8, true}} {
		f := newFixture(t, int(test.serverCount))
		for server := uint32(1); server <= test.slowCount; server++ {
			status := &protocol.DiskStatus{Disk: uint64(server), FreeBytes: diskSize, Health: metadata.DiskSlow}
			f.Heartbeat(&protocol.HeartbeatRequest{Server: server, Disks: []*protocol.DiskStatus{status}})
		}
		require.GreaterOrEqual(t, len(f.createVolumes(0)), minWritableCount, test)
		require.Empty(t, f.createVolumes(0), test)
		require.Equal(t, test.isUsed, f.countReplicas(1) > 0, test)
	}
}
