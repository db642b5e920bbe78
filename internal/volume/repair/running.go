package repair

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// runningRepair is one call of Repairer.repair.
type runningRepair struct {
	replica *replica.Replica
	keys    []uint32
}

// trackRepair must precede the lookup of keys. The repair ends with a call of the result.
func (r Repairer) trackRepair(keys []uint32) (end func()) {
	running := &runningRepair{r.Replica, slices.Clone(keys)}
	r.service.running.Store(running, nil)
	return func() { r.service.running.Delete(running) }
}

// ListRepairingKeys returns the keys that a repair may write to local, even if their files were deleted before the call.
func (s *Service) ListRepairingKeys(local *replica.Replica) (keys []uint32) {
	for key := range s.running.Range {
		if running := key.(*runningRepair); running.replica == local {
			keys = append(keys, running.keys...)
		}
	}
	return keys
}
