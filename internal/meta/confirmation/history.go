package confirmation

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A majority that needs restarted nodes cannot tell whether their disks were restored from a copy. It
// confirms its history with the volume servers, whose heartbeats are committed only if the log has
// what they have seen. A node that restarts beside a confirmed one takes over its confirmation.

const (
	// witnessTimeout is how long the other servers get after the first. It exceeds the heartbeat interval.
	witnessTimeout           = 400 * time.Millisecond
	confirmationPollInterval = 10 * time.Millisecond
	// Silent servers may have volumes whose creation the log has lost, so a restart skips ids. The
	// count is random, because the lost history may have begun with a restart too.
	minSkippedVolumeCount = metadata.MinSkippedVolumeCount
	skippedVolumeSpread   = 1 << 15
)

// ErrUnconfirmedHistory is the error of every request to a node whose history is not confirmed.
var ErrUnconfirmedHistory = rpc.Errorf(rpc.Unavailable, "too few volume servers have confirmed the history of the metadata nodes since those last had no majority; start the absent nodes, or run smalti admin drain --no-wait for the lost servers")

// IsHistoryConfirmed reports whether this node serves requests as far as its history is concerned.
func (s *Service) IsHistoryConfirmed() bool {
	select {
	case <-s.config.Log.Confirmed():
		return true
	default:
		return false
	}
}

// RecordHeartbeat notes that this process has itself received a heartbeat of server, checked its history, and committed it.
func (s *Service) RecordHeartbeat(server uint32) { s.heardServers.LoadOrStore(server, true) }

// WaitForHistory returns nil once IsHistoryConfirmed, and ErrUnconfirmedHistory at deadline.
func (s *Service) WaitForHistory(ctx context.Context, deadline time.Time) error {
	if s.IsHistoryConfirmed() {
		return nil
	}
	select {
	case <-s.config.Log.Confirmed():
		return nil
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return ErrUnconfirmedHistory
}

func (s *Service) attemptConfirmation(ctx context.Context) error {
	if err := s.config.CatchUp(ctx); err != nil || s.IsHistoryConfirmed() {
		return err
	}
	// No process has applied this slot before now, so only a later heartbeat has a cursor that covers it.
	marker, err := s.config.Log.Propose(ctx, metadata.NewProposal(new(metadata.Heartbeats)))
	if err != nil {
		return err
	}
	servers := s.config.State.Servers()
	if s.config.Log.HasEverLapsed() {
		// Unless a node has restarted, an exchange of positions ends the lapse, and no volume is drained.
		_ = s.WaitForHistory(ctx, time.Now().Add(witnessTimeout))
	}
	counts := s.waitForWitnesses(ctx, marker.Slot)
	if s.IsHistoryConfirmed() || ctx.Err() != nil {
		return ctx.Err()
	}
	command := &metadata.RecordRestart{Volumes: s.listRecentlyOpenVolumes()}
	if counts.silentHolderCount > 0 {
		command.ExpectedNextVolume, command.SkippedVolumeCount = s.config.State.NextVolumeID(), minSkippedVolumeCount+rand.Uint32N(skippedVolumeSpread)
	}
	volumeCount := len(command.Volumes)
	for _, part := range splitRestart(command) {
		if _, err := s.config.Log.Propose(ctx, metadata.NewProposal(part)); err != nil {
			return err
		}
	}
	if command.SkippedVolumeCount > 0 {
		s.tasks.Go(func() { s.releaseSkippedVolumes(ctx, command.ExpectedNextVolume, marker.Slot, servers) })
	}
	s.config.Logger.Info("volume servers confirmed the history", "server_count", counts.heardCount, "drained_volume_count", volumeCount)
	return s.config.Log.Confirm()
}

// witnessCounts are numbers of volume servers. A holder is one with a replica.
type witnessCounts struct {
	heardCount, silentCount, heardHolderCount, silentHolderCount int
	// awaitedHolderCount omits the silent holders that an operator has drained, or declared lost.
	awaitedHolderCount int
	heardServers       map[uint32]bool
}

// countWitnesses counts a server as heard if this process has checked its history, or if it has been in contact since markerSlot.
// Any other heartbeat may have been accepted before a copy of the disks was taken, and chosen after their restore.
// After a lapse only markerSlot counts, since a heartbeat may have waited in a buffer during a pause.
func (s *Service) countWitnesses(markerSlot uint64) (counts witnessCounts) {
	counts.heardServers = map[uint32]bool{}
	for _, server := range s.config.State.Servers() {
		holderCount := min(server.CountReplicas(), 1)
		if _, isHeard := s.heardServers.Load(server.ID); isHeard && !s.config.Log.HasEverLapsed() || s.config.State.LastHeartbeat(server.ID).GetCursor() >= markerSlot {
			counts.heardCount, counts.heardHolderCount = counts.heardCount+1, counts.heardHolderCount+holderCount
			counts.heardServers[server.ID] = true
		} else {
			counts.silentCount, counts.silentHolderCount = counts.silentCount+1, counts.silentHolderCount+holderCount
			mayReturn := func(disk metadata.Disk) bool { return !s.config.State.IsDiskLost(server.ID, disk.ID) }
			if !server.Draining && slices.ContainsFunc(server.Disks, mayReturn) {
				counts.awaitedHolderCount += holderCount
			}
		}
	}
	return counts
}

// waitForWitnesses returns once all servers are heard, or enough have been for witnessTimeout. One is enough while every metadata node
// agrees. Otherwise it takes half of the holders, or two replicas of every volume, since the absent nodes may have served the others. It also returns when a peer confirms the history.
func (s *Service) waitForWitnesses(ctx context.Context, markerSlot uint64) (counts witnessCounts) {
	for startTime := time.Now(); !s.IsHistoryConfirmed() && async.Sleep(ctx, confirmationPollInterval); {
		counts = s.countWitnesses(markerSlot)
		isSufficient := counts.heardHolderCount >= counts.awaitedHolderCount || s.config.Log.DoAllPeersAgree() || s.haveQuorumOfEachVolume(counts.heardServers)
		if counts.heardCount == 0 || !isSufficient {
			startTime = time.Now()
		} else if counts.silentCount == 0 || time.Since(startTime) >= witnessTimeout {
			break
		}
	}
	return counts
}

// haveQuorumOfEachVolume reports whether servers include a majority of the voters of every volume.
func (s *Service) haveQuorumOfEachVolume(servers map[uint32]bool) bool {
	return !slices.ContainsFunc(s.config.State.ListVolumes(0, math.MaxInt), func(volume *metadata.Volume) bool {
		return !volume.ReplicaSet().HasVoterMajority(func(index int) bool { return servers[volume.Replicas[index].Server] })
	})
}

// listRecentlyOpenVolumes returns the volumes that may have taken commits when the nodes stopped.
func (s *Service) listRecentlyOpenVolumes() []uint32 {
	ids := make(map[uint32]bool)
	for _, volume := range s.config.State.ListVolumes(0, math.MaxInt) {
		if volume.State != metadata.Sealed {
			ids[volume.ID] = true
		}
	}
	for _, id := range s.config.RecentSeals.list() {
		ids[id] = true
	}
	return slices.Sorted(maps.Keys(ids))
}

// SealList collects the volumes whose seal became final after the node's snapshot. The log may have
// reached that point only since the restart.
type SealList struct {
	mutex     sync.Mutex
	volumes   []uint32
	isStopped bool
}

// ObserveVolume is a metadata.Observer.VolumeChanged.
func (l *SealList) ObserveVolume(_ uint64, previous, current *metadata.Volume) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isStopped && previous != nil && previous.State == metadata.Sealing && current.State == metadata.Sealed {
		l.volumes = append(l.volumes, current.ID)
	}
}

func (l *SealList) list() []uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.volumes)
}

func (l *SealList) setStopped(isStopped bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.volumes, l.isStopped = nil, isStopped
}

// ConfirmedLog keeps a controller from deciding while its node has lost its confirmation. Before the
// first one, the controller does not run, and only an operator's commands reach the log.
type ConfirmedLog struct{ *replog.Log }

// Propose implements controller.Log.
func (l ConfirmedLog) Propose(ctx context.Context, proposal replog.Proposal) (replog.Result, error) {
	if l.HasEverLapsed() {
		select {
		case <-l.Confirmed():
		default:
			return replog.Result{}, ErrUnconfirmedHistory
		}
	}
	return l.Log.Propose(ctx, proposal)
}
