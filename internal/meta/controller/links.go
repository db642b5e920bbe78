package controller

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// linkSet has, by the id of a volume server, the ids of the servers that it must reach.
type linkSet map[uint32]map[uint32]bool

func (s linkSet) add(source, target uint32) {
	if source == target {
		return
	}
	if s[source] == nil {
		s[source] = map[uint32]bool{}
	}
	s[source][target] = true
}

// checkLinks fails unless each link answers a ping now.
func (c *Controller) checkLinks(ctx context.Context, links linkSet) error {
	ctx, cancel := context.WithTimeout(ctx, protocol.PingPeersTimeout+timeouts.Promised)
	defer cancel()
	var calls errgroup.Group
	for _, source := range slices.Sorted(maps.Keys(links)) {
		calls.Go(func() error {
			var addresses []string
			for _, target := range slices.Sorted(maps.Keys(links[source])) {
				addresses = append(addresses, c.getAddress(target))
			}
			silent, err := c.findSilentPeers(ctx, source, addresses)
			switch {
			case err != nil:
				return rpc.Errorf(rpc.Conflict, "the links of the remaining server %s are unknown: %v", c.getAddress(source), err)
			case len(silent) > 0:
				return rpc.Errorf(rpc.Conflict, "the remaining server %s gets no answer from %d of the servers with which it shares a volume, such as %s",
					c.getAddress(source), len(silent), silent[0])
			}
			return nil
		})
	}
	return calls.Wait()
}

// findSilentPeers returns those of addresses that do not answer server. Before cluster version 5, the server may lack
// protocol.PingPeers, and only the links of its writable volumes are known.
func (c *Controller) findSilentPeers(ctx context.Context, server uint32, addresses []string) ([]string, error) {
	if c.config.PingPeers != nil && c.state.ClusterVersion() >= version.Cluster5 {
		return c.config.PingPeers(ctx, c.getAddress(server), addresses)
	}
	return slices.DeleteFunc(c.listReportedSilentPeers(server), func(address string) bool { return !slices.Contains(addresses, address) }), nil
}

// listReportedSilentPeers returns the addresses of the reachable servers that do not answer server, by its last heartbeat.
func (c *Controller) listReportedSilentPeers(server uint32) (addresses []string) {
	for _, peer := range c.state.LastHeartbeat(server).GetPeerReport().GetSilentPeers() {
		if c.health.isReachable(server) && c.health.isReachable(peer.Server) && c.getAddress(peer.Server) == peer.Address {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}
