package metaserver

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

var errUnconfirmed = rpc.Errorf(rpc.Unavailable, "too few volume servers have confirmed the history of the metadata nodes since those last had no majority; start the absent nodes, or drain the lost servers")

func (s *Server) isConfirmed() bool {
	select {
	case <-s.log.Confirmed():
		return true
	default:
		return false
	}
}

// IsHistoryConfirmed reports whether this node serves requests as far as its history is concerned.
func (s *Server) IsHistoryConfirmed() bool { return s.isConfirmed() }

func (s *Server) waitUntilConfirmed(ctx context.Context, deadline time.Time) error {
	if s.isConfirmed() {
		return nil
	}
	select {
	case <-s.log.Confirmed():
		return nil
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return errUnconfirmed
}

// confirmHistory returns true once the history is confirmed, and false if ctx ends first. Until
// ctx ends, it then confirms the history again after each lapse.
func (s *Server) confirmHistory(ctx context.Context) bool {
	confirmed := s.log.Confirmed()
	go s.runConfirmations(ctx)
	select {
	case <-confirmed:
		return true
	case <-ctx.Done():
		return false
	}
}

func (s *Server) runConfirmations(ctx context.Context) {
	for ctx.Err() == nil {
		lapsed := s.log.Lapsed()
		if !s.isConfirmed() {
			// The log reports its own failures, and a peer's confirmation makes them irrelevant.
			_ = s.attemptConfirmation(ctx)
			_ = s.waitUntilConfirmed(ctx, time.Now().Add(confirmationPollInterval))
			continue
		}
		s.recentSeals.setStopped(true)
		select {
		case <-lapsed:
		case <-ctx.Done():
		}
		s.recentSeals.setStopped(false)
	}
}

func (s *Server) attemptConfirmation(ctx context.Context) error {
	if err := s.catchUp(ctx); err != nil || s.isConfirmed() {
		return err
	}
	// No process has applied this slot before now, so only a later heartbeat has a cursor that covers it.
	marker, err := s.log.Propose(ctx, metadata.NewProposal(new(metadata.Heartbeats)))
	if err != nil {
		return err
	}
	servers := s.state.Servers()
	if s.log.HasEverLapsed() {
		// Unless a node has restarted, an exchange of positions ends the lapse, and no volume is drained.
		_ = s.waitUntilConfirmed(ctx, time.Now().Add(witnessTimeout))
	}
	counts := s.waitForWitnesses(ctx, marker.Slot)
	if s.isConfirmed() || ctx.Err() != nil {
		return ctx.Err()
	}
	command := &metadata.RecordRestart{Volumes: s.listRecentlyOpenVolumes()}
	if counts.silentHolderCount > 0 {
		command.ExpectedNextVolume, command.SkippedVolumeCount = s.state.NextVolumeID(), minSkippedVolumeCount+rand.Uint32N(skippedVolumeSpread)
	}
	volumeCount := len(command.Volumes)
	for _, part := range splitRestart(command) {
		if _, err := s.log.Propose(ctx, metadata.NewProposal(part)); err != nil {
			return err
		}
	}
	if command.SkippedVolumeCount > 0 {
		go s.releaseSkippedVolumes(ctx, command.ExpectedNextVolume, marker.Slot, servers)
	}
	s.environment.Logger.Info("volume servers confirmed the history", "server_count", counts.heardCount, "drained_volume_count", volumeCount)
	return s.log.Confirm()
}

// witnessCounts are numbers of volume servers. A holder is one with a replica.
type witnessCounts struct {
	heardCount, silentCount, heardHolderCount, silentHolderCount int
	// awaitedHolderCount omits the silent holders that an operator has drained.
	awaitedHolderCount int
	heardServers       map[uint32]bool
}

// countWitnesses counts a server as heard if this process has checked its history, or if it has been in contact since markerSlot.
// Any other heartbeat may have been accepted before a copy of the disks was taken, and chosen after their restore.
// After a lapse only markerSlot counts, since a heartbeat may have waited in a buffer during a pause.
func (s *Server) countWitnesses(markerSlot uint64) (counts witnessCounts) {
	counts.heardServers = map[uint32]bool{}
	for _, server := range s.state.Servers() {
		holderCount := min(server.CountReplicas(), 1)
		if s.witnesses.contains(server.ID) && !s.log.HasEverLapsed() || s.state.LastHeartbeat(server.ID).GetCursor() >= markerSlot {
			counts.heardCount, counts.heardHolderCount = counts.heardCount+1, counts.heardHolderCount+holderCount
			counts.heardServers[server.ID] = true
		} else {
			counts.silentCount, counts.silentHolderCount = counts.silentCount+1, counts.silentHolderCount+holderCount
			if !server.Draining {
				counts.awaitedHolderCount += holderCount
			}
		}
	}
	return counts
}

// waitForWitnesses returns once all servers are heard, or enough have been for witnessTimeout. One is enough while every metadata node
// agrees. Otherwise it takes half of the holders, or two replicas of every volume, since the absent nodes may have served the others. It also returns when a peer confirms the history.
func (s *Server) waitForWitnesses(ctx context.Context, markerSlot uint64) (counts witnessCounts) {
	for startTime := time.Now(); !s.isConfirmed() && async.Sleep(ctx, confirmationPollInterval); {
		counts = s.countWitnesses(markerSlot)
		isSufficient := counts.heardHolderCount >= counts.awaitedHolderCount || s.log.DoAllPeersAgree() || s.haveTwoReplicasOfEachVolume(counts.heardServers)
		if counts.heardCount == 0 || !isSufficient {
			startTime = time.Now()
		} else if counts.silentCount == 0 || time.Since(startTime) >= witnessTimeout {
			break
		}
	}
	return counts
}

// haveTwoReplicasOfEachVolume reports whether servers include a witness of every saved upload and acknowledged delete.
func (s *Server) haveTwoReplicasOfEachVolume(servers map[uint32]bool) bool {
	for _, volume := range s.state.ListVolumes(0, math.MaxInt) {
		count := 0
		for _, replica := range volume.Replicas {
			if replica.Replaces == 0 && servers[replica.Server] {
				count++
			}
		}
		if count < 2 {
			return false
		}
	}
	return true
}

// listRecentlyOpenVolumes returns the volumes that may have taken commits when the nodes stopped.
func (s *Server) listRecentlyOpenVolumes() []uint32 {
	ids := make(map[uint32]bool)
	for _, volume := range s.state.ListVolumes(0, math.MaxInt) {
		if volume.State != metadata.Sealed {
			ids[volume.ID] = true
		}
	}
	for _, id := range s.recentSeals.list() {
		ids[id] = true
	}
	return slices.Sorted(maps.Keys(ids))
}

// sealList collects the volumes whose seal became final after the node's snapshot. The log may have
// reached that point only since the restart.
type sealList struct {
	mutex     sync.Mutex
	volumes   []uint32
	isStopped bool
}

func (l *sealList) observeVolume(_ uint64, previous, current *metadata.Volume) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isStopped && previous != nil && previous.State == metadata.Sealing && current.State == metadata.Sealed {
		l.volumes = append(l.volumes, current.ID)
	}
}

func (l *sealList) list() []uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.volumes)
}

func (l *sealList) setStopped(isStopped bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.volumes, l.isStopped = nil, isStopped
}

// confirmedLog keeps a controller from deciding while its node has lost its confirmation. Before the
// first one, the controller does not run, and only an operator's commands reach the log.
type confirmedLog struct{ *replog.Log }

// Propose implements controller.Log.
func (l confirmedLog) Propose(ctx context.Context, proposal replog.Proposal) (replog.Result, error) {
	if l.HasEverLapsed() {
		select {
		case <-l.Confirmed():
		default:
			return replog.Result{}, errUnconfirmed
		}
	}
	return l.Log.Propose(ctx, proposal)
}
