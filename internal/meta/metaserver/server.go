// Package metaserver is a metadata node. It serves the calls of clients and
// volume servers from a metadata.State that a replog.Log replicates. All nodes
// run the same code, and none has a special role.
//
// No step of an upload waits for the total order: an assign takes prefetched
// keys (package keypool), and a commit is a commutative command. Reads are made
// linearizable by a read round, and wait only for the commands that conflict.
package metaserver

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/clock"
	"github.com/mosaic-lens/smalti/internal/meta/commandguard"
	"github.com/mosaic-lens/smalti/internal/meta/confirmation"
	"github.com/mosaic-lens/smalti/internal/meta/controller"
	"github.com/mosaic-lens/smalti/internal/meta/imports"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver/changefeed"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver/keypool"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver/liveness"
	"github.com/mosaic-lens/smalti/internal/meta/recovery"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

// Server is the node.Service of a metadata node.
type Server struct {
	config      Config
	policy      scheduler.Config
	environment node.Environment
	metrics     metrics

	state        *metadata.State
	log          *replog.Log
	feed         *changefeed.Feed
	liveness     *liveness.Tracker
	keys         *keypool.Set
	controller   *controller.Controller
	clock        *clock.Quorum
	recovery     *recovery.Service
	confirmation *confirmation.Service
	imports      *imports.Service
	commands     *commandguard.Service

	heartbeats    *heartbeatQueue
	isSettling    atomic.Bool
	reports       reportSchedule
	refusals      refusalTable
	assignLimiter *admission.AssignLimiter
	bulkReads     chan struct{}
}

var _ node.Service = (*Server)(nil)

// New restores the node's state from config.Directory, and registers its procedures.
func New(config Config, environment node.Environment) (*Server, error) {
	policy, err := scheduler.Config{
		VolumeSizeBytes: config.VolumeSizeBytes, GarbageThreshold: config.GarbageThreshold, RepairGracePeriod: config.RepairGracePeriod, EncodeAfter: config.EncodeAfter,
		ReclaimDeadline: config.ReclaimDeadline,
	}.Resolve()
	if err != nil {
		return nil, err
	}
	s := &Server{
		config: config, policy: policy, environment: environment, state: metadata.New(replog.DefaultWindow),
		heartbeats: newHeartbeatQueue(), reports: make(reportSchedule), bulkReads: make(chan struct{}, maxBulkReadCount),
	}
	recentSeals := new(confirmation.SealList)
	s.state.AddObserver(metadata.Observer{VersionRaised: environment.Version.Raise, VolumeChanged: recentSeals.ObserveVolume})
	s.feed, s.liveness = changefeed.New(s.state), liveness.NewTracker(s.state)

	logConfig := config.newLogConfig()
	logConfig.RPC, logConfig.Peers = environment.RPC, environment.Peers
	logConfig.Logger, logConfig.Metrics = environment.Logger, environment.Metrics
	logConfig.KeepsHistory = s.state.KeepsHistory
	if s.log, err = replog.Open(logConfig, s.feed); err != nil {
		return nil, fmt.Errorf("open the log in %s: %w", config.Directory, err)
	}
	s.confirmation = confirmation.New(confirmation.Config{
		State: s.state, Log: s.log, RecentSeals: recentSeals, Peers: environment.Peers, IsReachable: s.liveness.IsReachable,
		CatchUp: s.catchUp, Logger: environment.Logger, Metrics: environment.Metrics,
		FindCopies: func(ctx context.Context, request *protocol.FindCopiesRequest) (*protocol.FindCopiesResponse, error) {
			return s.controller.FindCopies(ctx, request) // The controller is created later.
		},
	})
	s.commands = &commandguard.Service{
		State: s.state, Log: confirmation.ConfirmedLog{Log: s.log}, CatchUp: s.catchUp,
		GetRecoveryCount: func() uint32 { return s.log.History().GetPosition().GetRecoveryCount() },
	}
	s.recovery = recovery.NewService(s.state, s.log, environment)
	if config.ReadWallClock == nil {
		config.ReadWallClock = time.Now
	}
	s.clock = clock.NewQuorum(environment.RPC, environment.Peers, s.listMembers, config.ReadWallClock)
	s.clock.ListWitnesses = s.listServerAddresses
	s.keys = keypool.NewSet(keypool.Config{
		ReadClock: s.clock.ReadBounds, PersistExpiry: s.persistExpiry, RequestVolumes: func() { s.controller.RequestVolumes() },
		State: s.state, Log: s.log, IsReachable: s.takesUploads,
		EncodeLocations: encodeLocations, NodeCount: len(config.Addresses),
	})
	environment.Admission.ExpectFailover()
	s.assignLimiter = admission.NewAssignLimiter(admission.AssignConfig{
		ListCoordinators: s.keys.ListCoordinators, GetUploadRate: s.keys.GetCommitRatePerNode, Metrics: environment.Metrics,
	})
	controllerConfig := controller.Config{
		NodeIndex: config.NodeIndex, NodeCount: len(config.Addresses), Policy: policy, ListRequestedRacks: s.keys.ListRacks,
		IsReachabilityKnown: s.liveness.IsKnown, IsAwaitedAsWitness: s.isAwaitedAsWitness, PersistAllTombstones: s.persistAllTombstones,
		IsIsolated: s.liveness.IsIsolated, PingPeers: s.pingPeers, CheckIndexWitnesses: s.checkIndexWitnesses, Commands: s.commands,
		IsHistoryConfirmed: s.confirmation.IsHistoryConfirmed, ListClassDemands: s.keys.ListClassDemands, ReadClock: s.clock.ReadBounds,
	}
	if s.controller, err = controller.New(controllerConfig, s.state, migratedLog{confirmation.ConfirmedLog{Log: s.log}, s}, s.liveness.IsReachable, environment); err != nil {
		return nil, err
	}
	s.imports = s.newImportService()
	s.registerMetrics()
	s.registerProcedures()
	return s, nil
}

func (s *Server) takesUploads(server uint32) bool {
	return s.liveness.IsReachable(server) && !s.controller.IsExcludedFromUploads(server)
}

func (s *Server) registerProcedures() {
	server := s.environment.RPC
	s.imports.RegisterProcedures(server)
	protocol.DeletePartFiles.Handle(server, s.serveDelete)
	s.registerLossProcedures(server)
	s.registerPeerReadProcedures(server)
	s.registerCollectionProcedures(server)
	s.registerBackupProcedures(server)
	protocol.Assign.Handle(server, s.serveAssign)
	protocol.Lookup.HandleInline(server, requireMigratedInline(s, s.serveLookup))
	protocol.ConfirmVolume.Handle(server, s.serveConfirmVolume)
	commandguard.Handle(s.commands, server, protocol.AcceptLoss, s.confirmation.AcceptLoss)
	protocol.ClearVoter.Handle(server, requireHistory(s, s.confirmation.ClearVoter))
	protocol.VerifyToken.Handle(server, s.serveVerifyToken)
	protocol.IssueUploadToken.Handle(server, s.serveIssueUploadToken)
	protocol.RenewUploadToken.Handle(server, s.serveRenewUploadToken)
	protocol.Members.Handle(server, s.serveMembers)
	protocol.CheckBootstrap.Handle(server, s.serveCheckBootstrap)
	protocol.GetNodeVersion.Handle(server, s.serveNodeVersion)
	protocol.CheckInbound.Handle(server, s.serveCheckInbound)
	protocol.Finalize.Handle(server, s.serveFinalize)
	protocol.ListUncommittedFiles.Handle(server, s.serveListUncommittedFiles)
	protocol.Register.Handle(server, requireHistory(s, requirePhase(s, metadata.MigrationStarted, s.serveRegister)))
	protocol.Heartbeat.HandleInline(server, s.serveWitnessedHeartbeat)
	protocol.Sync.HandleInline(server, requireHistoryInline(s, requireMigratedInline(s, s.serveSync)))
	protocol.ListVolumes.Handle(server, requireHistory(s, s.serveListVolumes))
	protocol.Commit.HandleInline(server, requireHistoryInline(s, requireMigratedInline(s, s.serveCommit)))
	protocol.Delete.Handle(server, requireHistory(s, requirePhase(s, metadata.MigrationComplete, s.serveCoordinatedDelete)))
	protocol.GetLastDisks.Handle(server, s.serveGetLastDisks)
	protocol.ReportRefusal.Handle(server, s.refusals.serveReport)
	protocol.ReportHeld.Handle(server, requireHistory(s, s.serveReportHeld))
	protocol.LookupFiles.Handle(server, requireHistory(s, s.serveLookupFiles))
	protocol.GetFileStates.Handle(server, requireHistory(s, s.serveGetFileStates))
	protocol.ListShardGroups.Handle(server, requireHistory(s, s.serveListShardGroups))
	protocol.ActivateStripe.Handle(server, requireHistory(s, s.serveActivateStripe))
	protocol.AbortStripe.Handle(server, requireHistory(s, s.serveAbortStripe))
	protocol.ReportDelay.HandleInline(server, s.serveReportDelay)
}

// Run serves the log and the background work until ctx ends or the disk fails.
func (s *Server) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.runLog(ctx) })
	group.Go(func() error { return s.runHeartbeats(ctx) })
	group.Go(func() error { return s.liveness.Run(ctx, s.catchUp) })
	group.Go(func() error { return s.clock.Run(ctx) })
	confirmed := s.log.Confirmed()
	if !s.waitForPhase(ctx, metadata.MigrationStarted) {
		return group.Wait()
	}
	group.Go(func() error { return s.confirmation.Run(ctx) })
	select {
	case <-confirmed:
		if s.waitForPhase(ctx, metadata.MigrationComplete) {
			group.Go(func() error { return s.keys.Run(ctx) })
			group.Go(func() error { return s.controller.Run(ctx) })
			if s.state.ClusterVersion() < version.Cluster5 {
				group.Go(func() error { return s.runDivergenceCheck(ctx) })
			}
		}
	case <-ctx.Done():
	}
	return group.Wait()
}

// runLog restarts a node whose keys another copy of its process may have issued.
func (s *Server) runLog(ctx context.Context) error {
	err := s.recovery.RunLog(ctx)
	if errors.Is(err, replog.ErrRolledBack) {
		s.environment.Logger.Warn("discarding the state in memory", "reason", err)
		return node.ErrRestart
	}
	return err
}

// CheckReady returns nil if the node reaches a majority and has caught up with it. It needs no
// volume server, so that an operator may start those afterwards.
func (s *Server) CheckReady(ctx context.Context) error {
	if problem := s.log.Status().Problem; problem != "" {
		return rpc.Errorf(rpc.Unavailable, "%s", problem)
	}
	read, err := s.runUnconfirmedRound(ctx)
	if err != nil {
		return err
	}
	if !s.log.Status().Voting {
		return rpc.Errorf(rpc.Unavailable, "the node is recovering its disk, and does not vote yet")
	}
	if err := read.waitForAll(ctx); err != nil {
		return err
	}
	return s.checkPhase(ctx, metadata.MigrationStarted)
}

// Drain does nothing: callers hedge to the other nodes, and those
// fill this node's lane.
func (s *Server) Drain(context.Context) {}

func (s *Server) serveReportDelay(request *protocol.ReportDelayRequest, responder rpc.Responder[protocol.Empty]) {
	s.assignLimiter.RecordDelay(request.Address, time.Duration(request.DelayMicroseconds)*time.Microsecond)
	responder.Reply(new(protocol.Empty), nil)
}

func (s *Server) serveMembers(context.Context, *protocol.Empty) (*protocol.MembersResponse, error) {
	return &protocol.MembersResponse{
		Members: s.listMembers(), ClusterVersion: uint32(s.state.ClusterVersion()), CommandRevision: s.commands.GetRevision(),
	}, nil
}

func (s *Server) listMembers() []string {
	members := s.log.Status().Members
	addresses := make([]string, len(members))
	for index, member := range members {
		addresses[index] = member.Address
	}
	return addresses
}
