package metadata

import "github.com/mosaic-lens/smalti/internal/cluster/protocol"

// HasRemovedServer reports whether a removed server had name as its id or address.
func (s *State) HasRemovedServer(name string) bool {
	for _, entry := range s.current.Load().servers.all() {
		if server := entry.ordered.Load(); server != nil && server.Removed && protocol.IsServerNamed(name, server.ID, server.Location) {
			return true
		}
	}
	return false
}
