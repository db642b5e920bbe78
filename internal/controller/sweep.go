package controller

import (
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/metadata"
)

// sweepVolumesPerRound is about 1,000 volumes a second: a pass over 300,000 takes five minutes.
const sweepVolumesPerRound = 256

// sweep visits all volumes, a few in each round. It finds the work that no event
// announces, such as that in a snapshot or after a pause, and it sums up reports.
type sweep struct {
	state *metadata.State
	// restart asks for one pass at the highest rate.
	restart atomic.Bool
	totals  atomic.Pointer[sweepTotals] // of the last complete pass

	lastVolume  uint32
	accelerated bool
	partial     sweepTotals
}

type sweepTotals struct {
	degradedVolumeCount uint64
	// Sums over the available replicas.
	storedBytes, garbageBytes, missingCopyCount uint64
}

func newSweep(state *metadata.State) *sweep {
	s := &sweep{state: state, accelerated: true}
	s.totals.Store(new(sweepTotals))
	return s
}

// accelerate may be called from any goroutine.
func (s *sweep) accelerate() { s.restart.Store(true) }

// advance returns the next volumes.
func (s *sweep) advance(isAvailable func(metadata.Replica) bool) []uint32 {
	if s.restart.Swap(false) {
		s.lastVolume, s.accelerated, s.partial = 0, true, sweepTotals{}
	}
	limit := sweepVolumesPerRound
	if s.accelerated {
		limit = maxVolumesPerRound
	}
	volumes := s.state.ListVolumes(s.lastVolume, limit)
	ids := make([]uint32, len(volumes))
	for position, volume := range volumes {
		ids[position], s.lastVolume = volume.ID, volume.ID
		if status, found := s.state.GetVolumeStatus(volume.ID); found {
			s.addToTotals(status, isAvailable)
		}
	}
	if len(volumes) < limit {
		s.totals.Store(new(s.partial))
		s.lastVolume, s.accelerated, s.partial = 0, false, sweepTotals{}
	}
	return ids
}

func (s *sweep) addToTotals(status metadata.VolumeStatus, isAvailable func(metadata.Replica) bool) {
	upToDateCount := 0
	for index, replica := range status.Replicas {
		if !isAvailable(replica) {
			continue
		}
		report := &status.Statuses[index]
		s.partial.storedBytes += report.SizeBytes
		s.partial.garbageBytes += report.GarbageBytes
		s.partial.missingCopyCount += uint64(report.EstimateMissingCount())
		isCopying := replica.Replaces != 0 && s.state.CountUnheldFiles(status.ID, replica.ID) > 0
		if status.LiveCount == 0 || report.ConfirmsAllFiles(s.state.Server(replica.Server)) && !isCopying {
			upToDateCount++
		}
	}
	if upToDateCount < metadata.ReplicaCount {
		s.partial.degradedVolumeCount++
	}
}
