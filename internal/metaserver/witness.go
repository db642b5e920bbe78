package metaserver

import (
	"context"
	"errors"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/history"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/replog"
	"github.com/mosaic-lens/smalti/internal/rpc"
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

// requireHistoryInline is requireHistory for an inline handler.
//
// A caller whose last answer came from a faster node is ahead of this one, and to verify that waits
// for the total order. An upload or a read must not, so a confirmed node accepts any relation up to
// tolerated. That hides no restart, which would have ended the era.
func requireHistoryInline[Request protocol.WitnessRequest, Response any](
	s *Server, tolerated history.Relation, serve func(Request, rpc.Responder[Response]),
) func(Request, rpc.Responder[Response]) {
	return func(request Request, responder rpc.Responder[Response]) {
		relation := s.log.History().Compare(request.GetSeenHistory()...)
		if relation == history.Contained || relation <= tolerated && s.isConfirmed() {
			request.SetSeenHistory(nil)
			serve(request, responder)
			return
		}
		async.StartHandler(func() {
			if err := s.checkHistory(responder.Context(), request); err != nil {
				responder.Reply(nil, err)
			} else {
				serve(request, responder)
			}
		})
	}
}

// checkHistory removes the positions from request, which may become a command.
func (s *Server) checkHistory(ctx context.Context, request protocol.WitnessRequest) error {
	check := replog.HistoryCheck{Witness: s.describeWitness(request), Positions: request.GetSeenHistory()}
	request.SetSeenHistory(nil)
	_, err := async.Await(ctx, func(done func(struct{}, error)) {
		s.log.StartHistoryCheck(check, func(err error) { done(struct{}{}, err) })
	})
	if !errors.Is(err, replog.ErrForeignHistory) {
		return err
	}
	// One stray server must not stop a cluster that has volumes of its own.
	if s.state.NextVolumeID() == 1 {
		if err := s.log.Halt(check.Witness + " belongs to an earlier bootstrap of the cluster, whose metadata this node lacks"); err != nil {
			return err
		}
	}
	return rpc.Errorf(rpc.Unavailable, "%s has a disk from another bootstrap of cluster %s; "+
		"connect it to the metadata nodes of that bootstrap, or empty the disk if its files are not needed", check.Witness, s.config.ClusterID)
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

// readChanges is changefeed.Feed.Read with the node's position.
func (s *Server) readChanges(server uint32, cursor uint64, conflicts []replog.Conflict) *protocol.SyncResponse {
	changes := s.feed.Read(server, cursor, conflicts)
	changes.History = s.log.History().GetPosition()
	return changes
}
