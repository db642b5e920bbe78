package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

func TestDrainOfALostMajorityEnds(t *testing.T) {
	s := newSimulation(t, 7)
	volume := s.CreateVolume(filesPerVolume*fileSize, 1, 5, 6)
	s.Save(volume, 1)
	s.runFor(roundPeriod)
	for server := uint32(1); server <= 4; server++ {
		s.unreachable[server] = true
		require.Nil(t, s.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: server}))
	}
	s.runFor(3 * assignLifetime)
	require.NotContains(t, s.ListServers(volume), uint32(1))
}

func TestIdsOfStartsWithoutDisksDoNotStopRepair(t *testing.T) {
	s := newSimulation(t, 3)
	s.raiseVersion()
	var emptyServers []uint32
	for _, original := range s.Servers() {
		register := func(disk uint64) uint32 {
			return s.Register(&protocol.RegisterRequest{
				Location: original.Location, ProcessId: []byte{byte(disk)}, ObservedIndex: s.Index(), MaxClusterVersion: uint32(version.MaxCluster),
				Disks: []*protocol.DiskStatus{{Disk: disk, CapacityBytes: diskSize}},
			}).ID
		}
		empty := register(100 + uint64(original.ID))
		register(original.Disks[0].ID)
		emptyServers, s.unreachable[empty] = append(emptyServers, empty), true
	}
	s.Save(s.CreateVolume(fileSize, emptyServers...), 1)
	s.unreachable[1] = true
	s.runFor(2 * gracePeriod)
	require.Equal(t, scheduler.Dead, s.controllers[0].health.getHealth(1))
}
