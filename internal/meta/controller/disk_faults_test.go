package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

func TestFaultAgeRestartsWhenTheFaultIsNoLongerShared(t *testing.T) {
	cluster := metadatatest.New(t)
	cluster.AddServers(4, diskSize)
	var tracker diskFaultTracker
	now := time.Unix(0, 0)
	reportSlowDisks := func(slowCount uint32) (firstDiskAge time.Duration) {
		for server := uint32(1); server <= 4; server++ {
			status := &protocol.DiskStatus{Disk: uint64(server)}
			if server <= slowCount {
				status.Health = metadata.DiskSlow
			}
			cluster.Heartbeat(&protocol.HeartbeatRequest{Server: server, Disks: []*protocol.DiskStatus{status}})
		}
		now = now.Add(time.Hour)
		tracker.update(cluster.State, now)
		return tracker.getFaultAge(1)
	}
	require.Zero(t, reportSlowDisks(4))
	require.Equal(t, time.Hour, reportSlowDisks(2))
	require.Zero(t, reportSlowDisks(1))
	require.Equal(t, time.Hour, reportSlowDisks(1))
}
