package liveness

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// IsIsolated reports whether the server is reachable, but must get no uploads because the path between it and another reachable server is cut.
func (t *Tracker) IsIsolated(server uint32) bool {
	isolated := t.isolated.Load()
	return isolated != nil && (*isolated)[server]
}

func (t *Tracker) updateIsolation() {
	servers := t.state.Servers()
	reports, addresses := make(map[uint32]*protocol.PeerReport), make(map[uint32]string)
	for _, server := range servers {
		if report := t.state.LastHeartbeat(server.ID).GetPeerReport(); report != nil && t.IsReachable(server.ID) {
			reports[server.ID] = report
		}
	}
	for index := 0; index < len(servers) && len(reports) > 0; index++ {
		if t.IsReachable(servers[index].ID) {
			addresses[servers[index].ID] = servers[index].Location.Address
		}
	}
	t.isolated.Store(new(findIsolatedServers(reports, addresses)))
}

// findIsolatedServers returns at least one end of each cut path between the servers in addresses. It takes those first that have
// lost the largest part of their peers. It returns none rather than over half of the servers: that is an overload, or has no healthy side.
func findIsolatedServers(reports map[uint32]*protocol.PeerReport, addresses map[uint32]string) map[uint32]bool {
	cutPeers := make(map[uint32][]uint32)
	for server, report := range reports {
		for _, peer := range report.SilentPeers {
			if addresses[peer.Server] == peer.Address && !slices.Contains(cutPeers[server], peer.Server) {
				cutPeers[server], cutPeers[peer.Server] = append(cutPeers[server], peer.Server), append(cutPeers[peer.Server], server)
			}
		}
	}
	getCutFraction := func(server uint32) float64 {
		return float64(len(cutPeers[server])) / float64(max(len(cutPeers[server]), int(reports[server].GetPeerCount())))
	}
	isolated := make(map[uint32]bool)
	for _, server := range slices.SortedFunc(maps.Keys(cutPeers), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(getCutFraction(b), getCutFraction(a)), cmp.Compare(len(cutPeers[b]), len(cutPeers[a])), cmp.Compare(a, b))
	}) {
		if slices.ContainsFunc(cutPeers[server], func(peer uint32) bool { return !isolated[peer] }) {
			isolated[server] = true
		}
	}
	if len(isolated) > len(addresses)/2 {
		return nil
	}
	return isolated
}
