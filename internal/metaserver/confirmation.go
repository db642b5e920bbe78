package metaserver

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/replog"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/version"
)

// Nodes that have all restarted cannot tell whether their disks were restored from a copy. They
// confirm their history with the volume servers, whose heartbeats are committed only if the log has
// what they have seen. A node that restarts beside a confirmed one takes over its confirmation.

const (
	// witnessTimeout is how long the other servers get after the first. It exceeds the heartbeat interval.
	witnessTimeout           = 400 * time.Millisecond
	confirmationPollInterval = 10 * time.Millisecond
)

var errUnconfirmed = rpc.Errorf(rpc.Unavailable, "no volume server has confirmed the history of the metadata nodes since they started")

func (s *Server) isConfirmed() bool {
	select {
	case <-s.log.Confirmed():
		return true
	default:
		return false
	}
}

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

// confirmHistory returns true once the history is confirmed, and false if ctx ends first.
func (s *Server) confirmHistory(ctx context.Context) bool {
	for !s.isConfirmed() {
		// The log reports its own failures, and a peer's confirmation makes them irrelevant.
		_ = s.attemptConfirmation(ctx)
		select {
		case <-s.log.Confirmed():
		case <-time.After(confirmationPollInterval):
		case <-ctx.Done():
			return false
		}
	}
	s.recentSeals.stop()
	return true
}

func (s *Server) attemptConfirmation(ctx context.Context) error {
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	if s.state.ClusterVersion() >= version.Cluster2 {
		heardCount := s.waitForWitnesses(ctx)
		if s.isConfirmed() || ctx.Err() != nil {
			return ctx.Err()
		}
		volumes := s.listRecentlyOpenVolumes()
		if _, err := s.log.Propose(ctx, metadata.NewProposal(&metadata.RecordRestart{Volumes: volumes})); err != nil {
			return err
		}
		s.environment.Logger.Info("volume servers confirmed the history", "server_count", heardCount, "drained_volume_count", len(volumes))
	}
	return s.log.Confirm()
}

// waitForWitnesses returns the number of servers that have sent a heartbeat since the call, once that
// is all of them or witnessTimeout has passed since the first. It also returns when a peer confirms the history.
func (s *Server) waitForWitnesses(ctx context.Context) (heardCount int) {
	earlier := make(map[uint32]metadata.Version)
	for _, server := range s.state.Servers() {
		earlier[server.ID] = metadata.GetVersion(s.state.LastHeartbeat(server.ID))
	}
	for startTime := time.Now(); !s.isConfirmed() && async.Sleep(ctx, confirmationPollInterval); {
		servers := s.state.Servers()
		heardCount = 0
		for _, server := range servers {
			if metadata.GetVersion(s.state.LastHeartbeat(server.ID)).IsAfter(earlier[server.ID]) {
				heardCount++
			}
		}
		if heardCount == 0 {
			startTime = time.Now()
		} else if heardCount == len(servers) || time.Since(startTime) >= witnessTimeout {
			break
		}
	}
	return heardCount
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

func (l *sealList) stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.volumes, l.isStopped = nil, true
}

// confirmedLog keeps a controller from deciding while its node has lost its confirmation. Before the
// first one, the controller does not run, and only an operator's commands reach the log.
type confirmedLog struct{ *replog.Log }
