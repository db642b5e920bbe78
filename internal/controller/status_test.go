package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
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
		require.EqualValues(t, 5*filesPerVolume*fileSize*metadata.ReplicaCount, s.getStatus().StoredBytes)
	}
	clear(s.unreachable)
	s.Restart(1, false)
	require.Equal(t, [4]uint64{3: 5}, s.listCopyCounts())
}

func TestStatusSeparatesMissedFilesFromUploadsInFlight(t *testing.T) {
	s := newSimulation(t, 3)
	s.runFor(4 * time.Second)
	// The replicas keep reporting that they lack nothing.
	runRound := func() { s.controllers[0].runRound(t.Context(), s.now) }
	thirdReplica := s.Volume(1).Replicas[2].ID
	uploadForTwoSamples := func(check func()) {
		for range 2 * lagSampleRoundCount {
			keys := s.Save(1, 1)
			runRound()
			check()
			s.Hold(1, thirdReplica, keys...)
		}
	}
	uploadForTwoSamples(func() { require.Zero(t, s.getStatus().DegradedVolumeCount) })

	missed := s.Save(1, 2)
	uploadForTwoSamples(func() {})
	require.Equal(t, [4]uint64{2: 1}, s.listCopyCounts())
	require.EqualValues(t, 2, s.getStatus().MissingCopyCount)
	s.Hold(1, thirdReplica, missed...)
	require.Zero(t, s.getStatus().DegradedVolumeCount)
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
