package metadata

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// MinSkippedVolumeCount is the least number of volume ids that a restart or a recovery skips.
const MinSkippedVolumeCount = 1 << 12

// minRebuildGap is the least number of ids that a rebuild by any release skips. A restart skips fewer.
const minRebuildGap = 1 << 16

// listRestartRanges returns the ranges that restarts have skipped since the last rebuild or restore. Release 0.3.0 set HasNoParts in a rebuild too.
func listRestartRanges(ranges []*VolumeRange) []*VolumeRange {
	for index, ids := range slices.Backward(ranges) {
		if !ids.HasNoParts || ids.RestoreId != 0 || ids.Last-ids.First+1 >= minRebuildGap {
			return ranges[index+1:]
		}
	}
	return ranges
}

// ListUnreleasedSkips returns the first id of each range that a restart has skipped, and that still gets 503.
func (s *State) ListUnreleasedSkips() (firstIDs []uint32) {
	for _, ids := range listRestartRanges(s.current.Load().listUnknownVolumes()) {
		if !ids.IsLost {
			firstIDs = append(firstIDs, ids.First)
		}
	}
	return firstIDs
}

// HasUnseenRebuildRanges reports whether an id that a rebuild has skipped gets 503. Only a declaration of loss ends that.
func (s *State) HasUnseenRebuildRanges() bool {
	ranges := s.current.Load().listUnknownVolumes()
	ranges = ranges[:len(ranges)-len(listRestartRanges(ranges))]
	return slices.ContainsFunc(ranges, func(ids *VolumeRange) bool { return !ids.IsLost && !ids.isBeingRestored() })
}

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
