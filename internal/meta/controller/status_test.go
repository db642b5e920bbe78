package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// listCopyCounts returns the numbers of volumes with no copy, one, two, and three unverified ones.
func (s *simulation) listCopyCounts() [4]uint64 {
	counts := s.getStatus().Redundancy
	return [4]uint64{counts.NoCopyVolumeCount, counts.OneCopyVolumeCount, counts.TwoCopyVolumeCount, counts.UnverifiedVolumeCount}
}

func TestStatusCountsCopiesWithoutWaitingForARound(t *testing.T) {
	s := newSimulation(t, 3)
	s.addSealedVolumes(5)
	require.Zero(t, s.listCopyCounts())
	for server, expected := range [][4]uint64{{2: 5}, {1: 5}, {0: 5}} {
		s.unreachable[uint32(server+1)] = true
		require.Equal(t, expected, s.listCopyCounts())
		require.EqualValues(t, 5*filesPerVolume*fileSize*replicaset.VoterCount, s.getStatus().StoredBytes)
	}
	clear(s.unreachable)
	s.Restart(1, false)
	require.Equal(t, [4]uint64{3: 5}, s.listCopyCounts())
}

func TestShadowedReplicaIsUnavailableInEveryPartOfTheStatus(t *testing.T) {
	s := newSimulation(t, 3)
	volume := s.addSealedVolumes(1)[0]
	s.raiseVersion()
	first, second := s.Server(1), s.Server(2)
	s.Register(&protocol.RegisterRequest{
		Location: first.Location, ProcessId: []byte("with both disks"), ObservedIndex: s.Index(), MaxClusterVersion: uint32(version.Cluster2),
		Disks: []*protocol.DiskStatus{{Disk: first.Disks[0].ID, CapacityBytes: diskSize}, {Disk: second.Disks[0].ID, CapacityBytes: diskSize}},
	})
	listing, err := s.controllers[0].listVolumeDetails(t.Context(), &protocol.ListVolumeDetailsRequest{Volume: volume})
	require.NoError(t, err)
	require.Len(t, slices.DeleteFunc(listing.Volumes[0].Replicas, (*protocol.ReplicaDetail).GetAvailable), 1)
	require.Equal(t, [4]uint64{2: 1}, s.listCopyCounts())
	require.EqualValues(t, s.NextVolumeID()-1, s.getStatus().UnavailableReplicaCount)
}

func TestStatusSeparatesStuckRunningAndFinishedDrains(t *testing.T) {
	s := newSimulation(t, 3)
	s.addSealedVolumes(3)
	getDrain := func() *protocol.DrainStatus { return s.getStatus().Servers[0].Drain }
	require.Nil(t, getDrain())

	require.Nil(t, s.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: 1}))
	s.runFor(time.Second)
	require.NotEmpty(t, getDrain().StuckReason)
	require.Contains(t, s.getStatus().CreationError, "neither failed nor draining")

	s.AddServer("", "", diskSize)
	s.runFor(roundPeriod)
	require.Empty(t, getDrain().StuckReason)
	require.NotZero(t, getDrain().RemainingCount)

	s.runFor(4 * assignLifetime)
	require.Zero(t, getDrain().RemainingCount)
	require.Empty(t, s.getStatus().CreationError)
}

func TestStatusCountsTwoCopiesInOneRackUntilATargetHasTheFiles(t *testing.T) {
	s := newSimulation(t, 0)
	for _, rack := range []string{"a", "a", "b"} {
		s.AddServer(rack, "", diskSize)
	}
	volume := s.addSealedVolumes(1)[0]
	require.Zero(t, s.getStatus().Redundancy.SharedDomainVolumeCount)
	server := s.AddServer("c", "", diskSize)
	volumeCount := s.getStatus().Redundancy.SharedDomainVolumeCount
	require.NotZero(t, volumeCount)
	s.StartMove(volume, 1, server)
	require.Equal(t, volumeCount, s.getStatus().Redundancy.SharedDomainVolumeCount)
	s.runFor(4 * assignLifetime)
	require.Zero(t, s.getStatus().Redundancy.SharedDomainVolumeCount)
}
