package metaserver

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// inboundPaddingBytes fills a packet of any usual MTU, jumbo frames included.
	inboundPaddingBytes = 10 << 10
	inboundProbeTimeout = 2 * time.Second
	// controlServerCount is the number of other servers that are called after a failure.
	controlServerCount = 3
)

func (s *Server) serveCheckInbound(ctx context.Context, request *protocol.CheckInboundRequest) (*protocol.CheckInboundResponse, error) {
	server := s.state.Server(request.Server)
	if server == nil {
		return nil, rpc.Errorf(rpc.Unavailable, "server %d is not registered at this node", request.Server)
	}
	response := new(protocol.CheckInboundResponse)
	if err := s.probeInbound(ctx, server); err != nil && s.reachesOtherServer(ctx, server.ID) {
		response.Failure = err.Error()
	}
	return response, nil
}

// probeInbound returns nil if server answers a call with full-size packets.
func (s *Server) probeInbound(ctx context.Context, server *metadata.Server) error {
	ctx, cancel := context.WithTimeout(ctx, inboundProbeTimeout)
	defer cancel()
	_, err := protocol.Echo.Call(ctx, s.environment.Peers.Client(server.Location.Address), &protocol.Padding{Content: make([]byte, inboundPaddingBytes)})
	return err
}

// reachesOtherServer is false if a failed probe may be the fault of this node.
func (s *Server) reachesOtherServer(ctx context.Context, excluded uint32) bool {
	servers := slices.DeleteFunc(slices.Clone(s.state.Servers()), func(server *metadata.Server) bool {
		return server.ID == excluded || !s.liveness.IsReachable(server.ID)
	})
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	results := make([]error, min(len(servers), controlServerCount))
	var probes sync.WaitGroup
	for index := range results {
		probes.Go(func() { results[index] = s.probeInbound(ctx, servers[index]) })
	}
	probes.Wait()
	return slices.Contains(results, nil)
}
