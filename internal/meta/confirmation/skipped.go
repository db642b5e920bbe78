package confirmation

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const releasePollInterval = 500 * time.Millisecond

// releaseSkippedVolumes declares the skipped ids from firstID on unused, once every disk of servers has been in contact since
// markerSlot. A disk syncs its position before it creates a replica, so one with such an id would have halted the nodes.
func (s *Service) releaseSkippedVolumes(ctx context.Context, firstID uint32, markerSlot uint64, servers []*metadata.Server) {
	var awaitedDisks []uint64
	for _, server := range servers {
		for _, disk := range server.Disks {
			if disk.ReplicaCount > 0 || !disk.Missing && !server.Draining {
				awaitedDisks = append(awaitedDisks, disk.ID)
			}
		}
	}
	for async.Sleep(ctx, releasePollInterval) {
		heardDisks := s.findHeardDisks(markerSlot)
		if awaitedDisks = slices.DeleteFunc(awaitedDisks, func(id uint64) bool { return heardDisks[id] }); len(awaitedDisks) > 0 {
			continue
		}
		if _, err := s.config.Log.Propose(ctx, metadata.NewProposal(&metadata.ConfigureCluster{FirstUnusedVolume: firstID})); err == nil {
			return
		}
	}
}

func (s *Service) findHeardDisks(markerSlot uint64) map[uint64]bool {
	heardDisks := map[uint64]bool{}
	for _, server := range s.config.State.Servers() {
		if s.config.State.LastHeartbeat(server.ID).GetCursor() < markerSlot {
			continue
		}
		for _, disk := range server.Disks {
			heardDisks[disk.ID] = heardDisks[disk.ID] || !disk.Missing
		}
	}
	return heardDisks
}
