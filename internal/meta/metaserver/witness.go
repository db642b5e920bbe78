package metaserver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// requireHistory returns a handler that calls serve only if the log has the history that the caller has seen.
func requireHistory[Request protocol.WitnessRequest, Response any](
	s *Server, serve func(context.Context, Request) (*Response, error),
) func(context.Context, Request) (*Response, error) {
	return func(ctx context.Context, request Request) (*Response, error) {
		if err := s.checkHistory(ctx, request); err != nil {
			return nil, err
		}
		return serve(ctx, request)
	}
}

// requireHistoryInline is requireHistory for an inline handler, which also waits for a confirmed history.
//
// A caller whose last answer came from a faster node is ahead of this one, and to verify that waits
// for the total order. An upload or a read must not, so a position that is ahead in the current era
// passes. That hides no restart, which would have ended the era.
func requireHistoryInline[Request protocol.WitnessRequest, Response any](
	s *Server, serve func(Request, rpc.Responder[Response]),
) func(Request, rpc.Responder[Response]) {
	return func(request Request, responder rpc.Responder[Response]) {
		relation := s.log.History().Compare(request.GetSeenHistory()...)
		if s.confirmation.IsHistoryConfirmed() && (relation == history.Contained || relation == history.AheadInEra) && !slices.ContainsFunc(request.GetSeenHistory(), s.isPositionLost) {
			serve(request, responder)
			return
		}
		responder.Go(func() {
			deadline := time.Now().Add(requestTimeout)
			err := s.checkHistory(responder.Context(), request)
			if err == nil {
				err = s.confirmation.WaitForHistory(responder.Context(), deadline)
			}
			if err != nil {
				responder.Reply(nil, err)
				return
			}
			serve(request, responder)
		})
	}
}

// serveWitnessedHeartbeat checks the history exactly, because heartbeats are what confirms it.
func (s *Server) serveWitnessedHeartbeat(request *protocol.HeartbeatRequest, responder rpc.Responder[protocol.HeartbeatResponse]) {
	responder.Go(func() {
		if err := s.checkHistory(responder.Context(), request); err != nil {
			responder.Reply(nil, err)
			return
		}
		s.serveHeartbeat(request, responder)
	})
}

// checkHistory removes the positions from request, which may become a command.
func (s *Server) checkHistory(ctx context.Context, request protocol.WitnessRequest) error {
	sessionPosition := getSessionPosition(request)
	if sessionPosition != nil && s.isPositionLost(sessionPosition) {
		return rpc.Errorf(rpc.Gone, "the server was absent from a declaration of loss")
	}
	check := replog.HistoryCheck{Witness: s.describeWitness(request), Positions: slices.DeleteFunc(request.GetSeenHistory(), s.isPositionLost)}
	request.SetSeenHistory(nil)
	if s.log.History().Compare(check.Positions...) == history.Contained {
		return nil
	}
	_, err := async.Await(ctx, func(done func(struct{}, error)) {
		s.log.StartHistoryCheck(check, func(err error) { done(struct{}{}, err) })
	})
	if err == nil && s.log.History().Compare(sessionPosition) == history.Replaced {
		return rpc.Errorf(rpc.Gone, "the metadata was rebuilt since the server registered")
	}
	if !errors.Is(err, replog.ErrForeignHistory) {
		return err
	}
	// One server of another incarnation must not halt a cluster that has volumes of its own.
	if !s.state.HasCreatedVolumes() && s.catchUp(ctx) == nil && !s.state.HasCreatedVolumes() {
		if err := s.log.Halt(check.Witness + " belongs to an earlier bootstrap of the cluster, whose metadata this node lacks"); err != nil {
			return err
		}
	}
	reason := "a disk of this server is from another bootstrap of cluster " + s.config.ClusterID +
		"; connect it to the metadata nodes of that bootstrap, or empty it if its files are not needed"
	if registration, isRegistration := request.(*protocol.RegisterRequest); isRegistration {
		_, _ = s.refusals.serveReport(ctx, &protocol.RefusedServer{Address: registration.Location.GetAddress(), Reason: reason})
	}
	return rpc.Errorf(rpc.Unavailable, "%s", reason)
}

// getSessionPosition returns the newest position that the sender of request was told, or nil if it has not registered.
func getSessionPosition(request protocol.WitnessRequest) *history.Position {
	positions := request.GetSeenHistory()
	if registration, isRegistration := request.(*protocol.RegisterRequest); len(positions) == 0 || isRegistration && registration.Server == 0 {
		return nil
	}
	return positions[len(positions)-1]
}

func (s *Server) describeWitness(request protocol.WitnessRequest) string {
	switch request := request.(type) {
	case *protocol.RegisterRequest:
		return "volume server " + request.Location.GetAddress()
	case interface{ GetServer() uint32 }:
		if server := s.state.Server(request.GetServer()); server != nil {
			return "volume server " + server.Location.Address
		}
	}
	return "a volume server"
}

// readChanges is changefeed.Feed.Read with the node's position and restart count.
func (s *Server) readChanges(server uint32, cursor uint64, conflicts []replog.Conflict) *protocol.SyncResponse {
	changes := s.feed.Read(server, cursor, conflicts)
	changes.History, changes.RestartCount = s.log.History().GetPosition(), s.state.GetLastRestart().GetCount()
	changes.CollectionRevision = s.state.Collections().Revision()
	return changes
}
