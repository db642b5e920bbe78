package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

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

func TestMinorZoneHasNoOutage(t *testing.T) {
	var servers []*metadata.Server
	for id, zone := range []string{"A", "a", "a", "a", "a", "a"} {
		disk := metadata.Disk{DiskUsage: metadata.DiskUsage{ReplicaCount: 1}}
		disk.CapacityBytes = 1000
		servers = append(servers, &metadata.Server{ID: uint32(id), Location: &protocol.Location{Zone: zone}, Disks: []metadata.Disk{disk}})
	}
	var zones zoneTracker
	zones.update(servers, newHealthTracker(func(server uint32) bool { return server != 0 }, time.Minute), time.Unix(0, 0))
	require.False(t, zones.hasOutage("A"))
}

func TestIsolatedServerHasNoAvailableCopy(t *testing.T) {
	s := newSimulation(t, 3)
	s.addSealedVolumes(1)
	require.NoError(t, s.controllers[0].checkAbsence(t.Context(), []uint32{1}))
	s.controllers[0].config.IsIsolated = func(server uint32) bool { return server == 2 }
	require.ErrorContains(t, s.controllers[0].checkAbsence(t.Context(), []uint32{1}), "fewer than two verified copies")
}

func TestSealWaitsForAnUploadThatARestartedServerHasForgotten(t *testing.T) {
	s := newSimulation(t, 3)
	volume := s.fillVolumes(1)[0]
	s.runFor(time.Second)
	report := proto.CloneOf(s.replicas[[2]uint32{volume, 1}].reported)
	report.Uploading = true
	s.Report(report)
	s.runFor(3 * assignLifetime)
	report = proto.CloneOf(report)
	report.Uploading = false
	s.Report(report)
	s.runFor(assignLifetime/2 - roundPeriod)
	require.Equal(t, metadata.Draining, s.Volume(volume).State)
	s.runFor(assignLifetime)
	require.Equal(t, metadata.Sealed, s.Volume(volume).State)
}
