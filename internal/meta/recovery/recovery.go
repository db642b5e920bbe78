// Package recovery rebuilds the metadata when no majority of the metadata nodes has an intact disk.
//
// One metadata node, the coordinator, merges the evidence of the volume servers and of the surviving
// nodes into a snapshot. Every node copies that snapshot, and restarts on it with a new log.
// The volume servers then restart too, since their state refers to the replaced log.
package recovery

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

const (
	// discoveryTime lets a server notice the outage, and repeat a lost announcement.
	discoveryTime = 4 * protocol.AnnouncementInterval
	// restartDelay leaves time to send the replies to an activation.
	restartDelay = 250 * time.Millisecond
)

// Service is a metadata node's part in a recovery.
type Service struct {
	state   *metadata.State
	log     *replog.Log
	peers   *rpc.Pool
	process uint64
	// startedEmpty is RecoverySource.StartedEmpty.
	startedEmpty bool
	serverLists  serverListCache

	announcementMutex sync.Mutex
	announcementTimes map[string]time.Time // By address.

	// coordinatorMutex is held while a plan is built or applied.
	coordinatorMutex sync.Mutex
	plan             atomic.Pointer[plan]

	installMutex sync.Mutex
	stagedPlan   uint64
	activate     func() error
	isActivated  bool
	activated    async.Signal
}

// NewService registers the procedures of a recovery.
func NewService(state *metadata.State, log *replog.Log, environment node.Environment) *Service {
	s := &Service{
		state: state, log: log, peers: environment.Peers, process: rand.Uint64(), startedEmpty: !state.KeepsHistory(),
		announcementTimes: map[string]time.Time{}, activated: async.NewSignal(),
	}
	log.History().GetNextVolume, log.History().GetVolumeCeiling = state.NextVolumeID, state.GetPublishedCeiling
	log.History().GetMaxOutageReadLease = state.GetMaxOutageReadLease
	protocol.AnnounceServer.Handle(environment.RPC, s.recordAnnouncement)
	protocol.DescribeSource.Handle(environment.RPC, s.describeSource)
	protocol.ListEvidence.Handle(environment.RPC, func(_ context.Context, request *protocol.ListEvidenceRequest) (*protocol.ListEvidenceResponse, error) {
		return state.ListEvidence(request), nil
	})
	protocol.GetServerList.Handle(environment.RPC, s.getServerList)
	protocol.CheckPositions.Handle(environment.RPC, s.checkPositions)
	protocol.PlanRecovery.Handle(environment.RPC, s.planRecovery)
	protocol.ApplyRecovery.Handle(environment.RPC, s.applyRecovery)
	protocol.InstallRecovery.Handle(environment.RPC, s.installRecovery)
	protocol.ReadRecoveryPage.Handle(environment.RPC, s.readPage)
	return s
}

// RunLog runs the log until ctx ends, or until it is replaced. It then returns node.ErrRestart.
func (s *Service) RunLog(ctx context.Context) error {
	logCtx, stopLog := context.WithCancel(ctx)
	defer stopLog()
	result := make(chan error, 1)
	go func() { result <- s.log.Run(logCtx) }()
	select {
	case err := <-result:
		return err
	case <-s.activated:
	}
	stopLog()
	if err := errors.Join(<-result, s.activate()); err != nil {
		return err
	}
	async.Sleep(ctx, restartDelay)
	return node.ErrRestart
}

func (s *Service) recordAnnouncement(_ context.Context, location *protocol.Location) (*protocol.Empty, error) {
	s.announcementMutex.Lock()
	defer s.announcementMutex.Unlock()
	s.announcementTimes[strings.Clone(location.Address)] = time.Now()
	return new(protocol.Empty), nil
}

// listAnnouncedServers returns the addresses of the volume servers that announced themselves in the last discoveryTime.
func (s *Service) listAnnouncedServers() []string {
	s.announcementMutex.Lock()
	defer s.announcementMutex.Unlock()
	maps.DeleteFunc(s.announcementTimes, func(_ string, last time.Time) bool { return time.Since(last) > discoveryTime })
	return slices.Sorted(maps.Keys(s.announcementTimes))
}

func (s *Service) describeSource(ctx context.Context, _ *protocol.Empty) (*protocol.RecoverySource, error) {
	keys, err := s.log.ListPendingKeys(ctx)
	source := &protocol.RecoverySource{
		IsIntact: s.log.Status().Intact, Process: s.process, ImportSettings: s.state.ImportSettings(), Collections: s.state.Collections().List(),
		AnnouncedServers: s.listAnnouncedServers(), MaxClusterVersion: uint32(version.MaxCluster), StartedEmpty: s.startedEmpty, ServerList: s.buildServerList(),
		PendingDeletes: slices.DeleteFunc(keys, func(key uint64) bool { return !metadata.IsDeleteConflictKey(key) }),
	}
	source.IsRecovering = !source.IsIntact && !s.log.IsHalted()
	for _, server := range s.state.Servers() {
		for _, disk := range server.Disks {
			source.GrantedDisks = append(source.GrantedDisks,
				&protocol.GrantedDisk{Disk: disk.ID, Token: disk.Token, Generation: disk.Generation, DivergenceSlot: disk.DivergenceSlot})
		}
	}
	if position := s.log.History().GetPosition(); position != nil {
		source.Positions = append(source.Positions, position)
	}
	return source, err
}

func (s *Service) installRecovery(ctx context.Context, request *protocol.InstallRecoveryRequest) (_ *protocol.Empty, err error) {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	switch {
	case request.Process != s.process || s.isActivated:
		return nil, rpc.Errorf(rpc.Conflict, "the node has restarted since the plan was built")
	case len(request.Predecessors) == 0:
		return nil, rpc.Errorf(rpc.InvalidArgument, "no source of the plan has a history")
	case !request.Activate:
		origin := &history.Record{Incarnation: request.Predecessors[0], RecoveryCount: request.RecoveryCount, Predecessors: request.Predecessors}
		s.stagedPlan = 0
		if s.activate, err = s.log.StageRebuild(origin, remotePlan{ctx, s.peers.BulkClient(request.Coordinator), request.Plan}); err != nil {
			return nil, err
		}
		s.stagedPlan = request.Plan
	case request.Plan != s.stagedPlan:
		return nil, rpc.Errorf(rpc.Conflict, "another recovery is in progress")
	default:
		s.isActivated = true
		s.activated.Notify()
	}
	return new(protocol.Empty), nil
}

// remotePlan is the replog.Changes of a plan at its coordinator.
type remotePlan struct {
	ctx         context.Context
	coordinator *rpc.Client
	id          uint64
}

func (p remotePlan) WriteTo(writer replog.RecordWriter) error {
	for number := uint32(0); ; number++ {
		page, err := protocol.ReadRecoveryPage.Call(p.ctx, p.coordinator, &protocol.ReadRecoveryPageRequest{Plan: p.id, Page: number})
		if err != nil || len(page.Keys) == 0 {
			return err
		}
		for index, key := range page.Keys {
			if err := writer.Put(key, page.Values[index]); err != nil {
				return err
			}
		}
	}
}
