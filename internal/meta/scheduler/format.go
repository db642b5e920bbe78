package scheduler

import "github.com/mosaic-lens/smalti/internal/meta/metadata"

// outdatedDrainDivisor limits the volumes of an older format that one round drains, so that the
// others take assigns until the replacements have key ranges.
const outdatedDrainDivisor = 32

// selectOutdatedVolumes returns the writable volumes to drain now because of their format. It never
// selects the last writable volume, since the disks may have no room for another.
func selectOutdatedVolumes(state *metadata.State, writable []*metadata.Volume) map[uint32]bool {
	limit := min(1+len(writable)/outdatedDrainDivisor, len(writable)-1)
	selected := make(map[uint32]bool)
	for _, volume := range writable {
		if len(selected) < limit && volume.Format < state.ClusterVersion() {
			selected[volume.ID] = true
		}
	}
	return selected
}
