package metadata

import (
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// ListLocationsByRecency returns the locations of servers, first that whose last heartbeat had seen most of
// the log. Of several servers that look unreachable, as after a snapshot or a stall, that one is the likeliest to run.
func (s *State) ListLocationsByRecency(servers []*Server) (locations []*protocol.Location) {
	if len(servers) == 0 {
		return nil
	}
	for _, server := range slices.SortedStableFunc(slices.Values(servers), func(a, b *Server) int {
		return cmp.Compare(s.LastHeartbeat(b.ID).GetCursor(), s.LastHeartbeat(a.ID).GetCursor())
	}) {
		locations = append(locations, server.Location)
	}
	return locations
}
