package metaclient

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// A heartbeat shows only that the server's own connections work. So the server also asks a metadata
// node to call it back, and reports itself as leaving while that fails.
const (
	inboundCheckInterval = 5 * time.Second
	inboundRetryInterval = time.Second
	inboundCheckTimeout  = 6 * time.Second
	// maxInboundFailureCount is the number of consecutive failures, each at the next node, that take the server out of service.
	maxInboundFailureCount = 3
)

func (s *Session) runInboundChecks(ctx context.Context) {
	nodeIndex, failureCount := int(s.ServerID()), 0
	for interval := inboundCheckInterval; async.Sleep(ctx, interval); {
		nodes := s.metadata.group.Clients()
		callCtx, cancel := context.WithTimeout(ctx, inboundCheckTimeout)
		response, err := protocol.CheckInbound.Call(callCtx, nodes[nodeIndex%len(nodes)], &protocol.CheckInboundRequest{Server: s.ServerID()})
		cancel()
		switch {
		case err != nil:
			nodeIndex++
		case response.GetFailure() != "":
			nodeIndex, failureCount, interval = nodeIndex+1, failureCount+1, inboundRetryInterval
		default:
			failureCount, interval = 0, inboundCheckInterval
		}
		switch isBlocked := failureCount >= maxInboundFailureCount; {
		case isBlocked == s.heartbeats.isBlocked.Swap(isBlocked):
		case isBlocked:
			s.config.Logger.Error("the metadata nodes cannot call this server, so it gets no uploads; check its advertised address, firewall and MTU",
				"address", s.config.Location.GetAddress(), "error", response.GetFailure())
		default:
			s.config.Logger.Info("the metadata nodes no longer report that they cannot call this server")
		}
	}
}
