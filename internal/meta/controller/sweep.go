package controller

import (
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// sweepVolumesPerRound is about 1,000 volumes a second: a pass over 300,000 takes five minutes.
const sweepVolumesPerRound = 256

// sweep visits all volumes, a few in each round. It finds the work that no event
// announces, such as that in a snapshot or after a pause.
type sweep struct {
	state               *metadata.State
	isFastPassRequested atomic.Bool

	lastVolume uint32
	isFastPass bool
}

func newSweep(state *metadata.State) *sweep { return &sweep{state: state, isFastPass: true} }

// requestFastPass restarts the sweep for one pass at the highest rate. Any goroutine may call it.
func (s *sweep) requestFastPass() { s.isFastPassRequested.Store(true) }

// advance returns the next volumes.
func (s *sweep) advance() []uint32 {
	if s.isFastPassRequested.Swap(false) {
		s.lastVolume, s.isFastPass = 0, true
	}
	limit := sweepVolumesPerRound
	if s.isFastPass {
		limit = maxVolumesPerRound
	}
	volumes := s.state.ListVolumes(s.lastVolume, limit)
	ids := make([]uint32, len(volumes))
	for position, volume := range volumes {
		ids[position], s.lastVolume = volume.ID, volume.ID
	}
	if len(volumes) < limit {
		s.lastVolume, s.isFastPass = 0, false
	}
	return ids
}
