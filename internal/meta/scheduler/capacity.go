package scheduler

import (
	"errors"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// The errors of CheckCreation.
var (
	ErrTooFewDomains = errors.New("fewer than three failure domains have a disk that is neither failed nor draining")
	ErrNoVolumeSpace = errors.New("fewer than three failure domains have space for a new volume")
)

// CheckCreation returns why no volume could be created even if every server were reachable, or nil.
func (p *Planner) CheckCreation() error {
	switch {
	case !p.canPlaceVolume((*disk).isInService):
		return ErrTooFewDomains
	case !p.canPlaceVolume((*disk).canTakeVolume):
		return ErrNoVolumeSpace
	}
	return nil
}

func (p *Planner) canPlaceVolume(isEligible func(*disk) bool) bool {
	return len(p.extendCopyset(nil, isEligible)) == replicaset.VoterCount
}

// IsOutOfSpace reports whether space is the only reason that no volume is writable.
func (p *Planner) IsOutOfSpace() bool {
	return len(p.writable) == 0 && p.LacksVolumeSpace()
}
