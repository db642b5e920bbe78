package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestZoneOutageNeedsAMajorityAndOutlastsItByTheGracePeriod(t *testing.T) {
	var servers []*metadata.Server
	for id := range uint32(8) {
		servers = append(servers, &metadata.Server{
			ID: id, Location: &protocol.Location{Zone: fmt.Sprint(id / 4)}, Disks: []metadata.Disk{{DiskUsage: metadata.DiskUsage{ReplicaCount: 1}}},
		})
	}
	var zones zoneTracker
	hasOutage := func(servers []*metadata.Server, unreachableCount uint32, seconds int64) bool {
		zones.update(servers, newHealthTracker(func(server uint32) bool { return server >= unreachableCount }, time.Minute), time.Unix(seconds, 0))
		return zones.hasOutage("0")
	}
	require.False(t, hasOutage(servers, 2, 0))
	require.False(t, hasOutage(servers[:4], 3, 0), "the cluster has one zone")
	require.True(t, hasOutage(servers, 3, 0))
	require.True(t, hasOutage(servers, 1, 60))
	require.False(t, hasOutage(servers, 1, 61))
}
