package controller

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// replacedServerSilence is the silence after which a server without replicas is removed if another has its address.
const replacedServerSilence = 2 * time.Second

// findSuccessors returns, for each unreachable server whose address a reachable one has registered since, the id of that one.
func (h *healthTracker) findSuccessors(servers []*metadata.Server) map[uint32]uint32 {
	reachable, successors := make(map[string]*metadata.Server, len(servers)), make(map[uint32]uint32)
	var unreachable []*metadata.Server
	for _, server := range servers {
		if h.isReachable(server.ID) {
			reachable[server.Location.Address] = server
		} else {
			unreachable = append(unreachable, server)
		}
	}
	for _, server := range unreachable {
		if successor := reachable[server.Location.Address]; successor != nil && successor.Registration > server.Registration {
			successors[server.ID] = successor.ID
		}
	}
	return successors
}

// removeReplacedServers removes the servers that have lost their address and their replicas, such as the id of one
// start without the disks. A removed server may register again. A drained one stays, because a removal ends its drain.
func (c *Controller) removeReplacedServers(ctx context.Context) {
	for id := range c.health.findSuccessors(c.state.Servers()) {
		if server := c.state.Server(id); server != nil && server.IsEmpty() && !server.Draining && c.health.getSilence(id) >= replacedServerSilence {
			// After a failure, the next round tries again.
			_ = c.configure(ctx, &metadata.ConfigureServer{Action: metadata.ConfigureServer_REMOVE, Server: id})
		}
	}
}
