package metaserver

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// heartbeatBatchInterval limits heartbeats to 20 slots per second and node,
	// whatever the number of servers and their retry rate.
	heartbeatBatchInterval = 50 * time.Millisecond
	// Applying a batch blocks the read rounds of every node for about 0.5 µs per status. A backlog
	// of statuses is therefore committed in small batches, one per backlogBatchInterval.
	backlogBatchInterval = 8 * time.Millisecond
	// minStatusLimit admits one full page of a report, and the usual heartbeats beside it.
	minStatusLimit = 768
	// Batches grow when commits are slow, which keeps the rate of statuses.
	maxStatusLimit = 4096
)

func (s *Server) serveHeartbeat(request *protocol.HeartbeatRequest, responder rpc.Responder[protocol.HeartbeatResponse]) {
	if err := s.checkHeartbeat(request); err != nil {
		responder.Reply(nil, err)
		return
	}
	if superseded, found := s.heartbeats.add(heartbeatCall{request: request, responder: responder, arrivalTime: time.Now()}); found {
		superseded.responder.Reply(nil, rpc.Errorf(rpc.Unavailable, "heartbeat %d was replaced by a newer one", superseded.request.Sequence))
	}
}

func (s *Server) checkHeartbeat(request *protocol.HeartbeatRequest) error {
	if err := checkReportSize(request); err != nil {
		return err
	}
	// Read before the server, which is then at least as new.
	index := s.state.Index()
	switch server := s.state.Server(request.Server); {
	case request.Registration > index:
		return nil
	case server == nil || server.Removed:
		return rpc.Errorf(rpc.NotFound, "server %d is not registered", request.Server)
	case request.Registration != server.Registration:
		return rpc.Errorf(rpc.Conflict, "registration %d of server %d was superseded by %d", request.Registration, server.ID, server.Registration)
	case server.IsRevoked():
		return rpc.Errorf(rpc.Conflict, "another server has taken disks or the address of server %d", server.ID)
	}
	return nil
}

// runHeartbeats proposes the queued heartbeats, one command at a time.
func (s *Server) runHeartbeats(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.heartbeats.filled:
		}
		// Nodes that propose at the same instant share fsyncs and need no skips.
		// Clock skew only loses that saving.
		now := time.Now()
		time.Sleep(now.Truncate(heartbeatBatchInterval).Add(heartbeatBatchInterval).Sub(now))
		s.drainHeartbeats(ctx)
	}
}

// drainHeartbeats commits batches until one leaves no backlog.
func (s *Server) drainHeartbeats(ctx context.Context) {
	for statusLimit := minStatusLimit; ctx.Err() == nil; {
		start := time.Now()
		calls, hasBacklog := s.heartbeats.takeBatch(start, statusLimit)
		if len(calls) > 0 {
			s.commitHeartbeats(ctx, calls)
		}
		if !hasBacklog {
			return
		}
		elapsed := time.Since(start)
		statusLimit = min(minStatusLimit*max(1, int(elapsed/backlogBatchInterval)), maxStatusLimit)
		time.Sleep(backlogBatchInterval - elapsed)
	}
}

// newHeartbeatProposal filters and encodes the statuses at once. The log's goroutine, which
// answers read rounds, repeats that only if a replica has been retired meanwhile.
func newHeartbeatProposal(state *metadata.State, calls []heartbeatCall) replog.Proposal {
	var retirementVersion uint64
	buildCommand := func() metadata.Body {
		retirementVersion = state.RetirementVersion()
		command := &metadata.Heartbeats{Heartbeats: make([]*protocol.HeartbeatRequest, len(calls))}
		for index, call := range calls {
			command.Heartbeats[index] = state.FilterHeartbeat(call.request)
		}
		return command
	}
	proposal := metadata.NewProposal(buildCommand())
	proposal.Background = true
	proposal.Validate = func() ([]byte, error) {
		if state.RetirementVersion() == retirementVersion {
			return nil, nil
		}
		return metadata.Encode(buildCommand()), nil
	}
	return proposal
}

func (s *Server) commitHeartbeats(ctx context.Context, calls []heartbeatCall) {
	// The command replaces these, which may be the only trace of another copy of a caller's process.
	previous := make([]*protocol.HeartbeatRequest, len(calls))
	for index, call := range calls {
		previous[index] = s.state.LastHeartbeat(call.request.Server)
	}
	if _, err := s.log.Propose(ctx, newHeartbeatProposal(s.state, calls)); err != nil {
		for _, call := range calls {
			call.responder.Reply(nil, err)
		}
		return
	}
	s.metrics.heartbeats.Add(float64(len(calls)))
	s.startSettling(calls)
	members, settings, serverCount := s.listMembers(), s.state.Settings(), uint32(len(s.state.Servers()))
	for index, call := range calls {
		s.confirmation.RecordHeartbeat(call.request.Server)
		changes := s.readChanges(call.request.Server, call.request.Cursor, nil)
		changes.SetLoggedHeartbeat(previous[index])
		call.responder.Reply(&protocol.HeartbeatResponse{
			Changes: changes, Members: members, ServerCount: serverCount, CompactionPaused: settings.CompactionPaused, ImportSettings: s.state.ImportSettings(),
			ReportAll: s.requestsFullReport(call, changes), StatusesDeferred: call.deferredCount > 0, GroupSlot: s.state.GetGroupSlot(call.request.Server),
			ReclaimDeadlineMilliseconds: s.controller.GetReclaimDeadline().Milliseconds(),
		}, nil)
	}
}

func (s *Server) requestsFullReport(call heartbeatCall, changes *protocol.SyncResponse) bool {
	request, server := call.request, s.state.Server(call.request.Server)
	if !s.reports.isDue(time.Now(), request.Server, reportProgress{
		// While a change is on its way to the server, the digests are expected to differ.
		digestDiffers: server != nil && server.ReplicaDigest() != request.ReplicaDigest && len(changes.Volumes) == 0 && !changes.Reset_,
		statusCount:   len(request.Replicas) + call.deferredCount, replicaCount: server.CountReplicas(),
	}) {
		return false
	}
	s.metrics.fullReports.Inc()
	return true
}
