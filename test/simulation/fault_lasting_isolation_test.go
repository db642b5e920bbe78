package simulation

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const (
	// maxStallReportDelay allows for the recovery from the other faults, and the 30 s of docs/scheduling.md.
	maxStallReportDelay = 90 * time.Second
	stallPollInterval   = 15 * time.Second
)

// A server that reaches no other one becomes the target of moves. They must be reported as stalled, also while clients delete files.
var _ = register(&faults, newLastingFault("lasting isolation", func(s *simulation, target *machine) func() {
	restoreLinks := s.isolateServer(target)
	return func() {
		defer restoreLinks()
		_ = s.runAdmin(10*time.Second, "drain %s --no-wait", drawElement(s, s.listOtherServers(target)))
		s.sleep(stallPollInterval)
		copiedCounts := map[uint32]uint32{}
		for deadline := harness.GetElapsed() + maxStallReportDelay; harness.GetElapsed() < deadline; s.sleep(stallPollInterval) {
			volumes, hasAdvanced := s.listUnreportedStalls(target, copiedCounts)
			if hasAdvanced { // The target copies from a retired replica on its own disks.
				deadline = harness.GetElapsed() + maxStallReportDelay
			}
			files := filterElements(s.listLiveFiles(), func(f *file) bool { return slices.Contains(volumes, f.volume) })
			if len(files) == 0 {
				return
			}
			s.deleteFile(drawElement(s, files), gatewayAddress)
		}
		s.logState()
		s.failf("Stalls: no move to %s is reported as stalled after %v", target, maxStallReportDelay)
	}
}))

// listUnreportedStalls returns the volumes whose move to target lacks files, or nil once any is reported as stalled.
// copiedCounts has the most files that each of those moves has held, and hasAdvanced is set if one holds more now.
func (s *simulation) listUnreportedStalls(target *machine, copiedCounts map[uint32]uint32) (ids []uint32, hasAdvanced bool) {
	volumes, _ := s.listVolumes()
	for _, volume := range volumes {
		for _, replica := range volume.Replicas {
			switch {
			case replica.Address != target.address:
			case replica.Stalled:
				return nil, false
			case replica.Replaces != 0 && replica.MissingFileCount > 0:
				ids = append(ids, volume.Id)
				previousCount, isKnown := copiedCounts[volume.Id]
				copiedCounts[volume.Id] = max(previousCount, volume.LiveFileCount-min(replica.MissingFileCount, volume.LiveFileCount))
				hasAdvanced = hasAdvanced || isKnown && copiedCounts[volume.Id] > previousCount
			default: // The copy may have finished between two polls.
				previousCount, isKnown := copiedCounts[volume.Id]
				hasAdvanced = hasAdvanced || isKnown && replica.MissingFileCount == 0 && volume.LiveFileCount > previousCount
				delete(copiedCounts, volume.Id)
			}
		}
	}
	return ids, hasAdvanced
}
