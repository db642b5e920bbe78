package confirmation

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	releasePollInterval = 500 * time.Millisecond
	// lateReleaseInterval is the period of runLateReleases.
	lateReleaseInterval = 5 * time.Second
)

// runLateReleases releases the skipped ids whose releaseSkippedVolumes has ended with its process. The disks that it
// awaited are not recorded, so this awaits every disk, including the removed ones, which the state has from version.Cluster5 on.
func (s *Service) runLateReleases(ctx context.Context) {
	state := s.config.State
	var awaitedIDs []uint32
	var markerSlot uint64
	for async.SleepUntilTick(ctx, lateReleaseInterval) {
		firstIDs := state.ListUnreleasedSkips()
		switch {
		case len(firstIDs) == 0 || state.ClusterVersion() < version.Cluster5 || !s.IsHistoryConfirmed():
			awaitedIDs = nil
		case !slices.Equal(firstIDs, awaitedIDs):
			if marker, err := s.config.Log.Propose(ctx, metadata.NewProposal(new(metadata.Heartbeats))); err == nil {
				awaitedIDs, markerSlot = firstIDs, marker.Slot
			}
		case s.hasHeardEveryDisk(markerSlot):
			for _, firstID := range firstIDs {
				// After an error, the next period repeats the command.
				_, _ = s.config.Log.Propose(ctx, metadata.NewProposal(&metadata.ConfigureCluster{FirstUnusedVolume: firstID}))
			}
		}
	}
}

func (s *Service) hasHeardEveryDisk(markerSlot uint64) bool {
	heardDisks := s.findHeardDisks(markerSlot)
	for _, server := range s.config.State.Servers() {
		if slices.ContainsFunc(server.Disks, func(disk metadata.Disk) bool { return !heardDisks[disk.ID] }) {
			return false
		}
	}
	// The record of a silence outlasts it, until the disk has erased the files that were deleted before.
	for _, server := range s.config.State.ListServersWithSilentDisks() {
		if slices.ContainsFunc(server.SilentDisks, func(disk metadata.SilentDisk) bool { return !heardDisks[disk.ID] }) {
			return false
		}
	}
	return true
}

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
