package metadata

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// MinSkippedVolumeCount is the least number of volume ids that a restart or a recovery skips.
const MinSkippedVolumeCount = 1 << 12

// releaseSkippedVolumes marks the unknown range that starts at firstID as unused.
func (t transition) releaseSkippedVolumes(firstID uint32) {
	ranges := slices.Clone(t.listUnknownVolumes())
	for index, ids := range ranges {
		if ids.First == firstID {
			ranges[index] = proto.CloneOf(ids)
			ranges[index].IsLost, ranges[index].IsUnused = true, true
		}
	}
	t.unknownVolumes.Store(&ranges)
}

// findFirstReservableID returns the start of a reserved range that would end before end. The range is empty unless the result is below end.
func (c *contents) findFirstReservableID(end uint32) uint32 {
	if ids := c.findUnknownRange(end - 1); ids.GetIsUnused() {
		return ids.First
	}
	return c.nextVolume.Load()
}
