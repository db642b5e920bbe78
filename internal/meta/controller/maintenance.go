package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/commandguard"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// selectServers is linearizable. It leaves out a server whose address another one has taken.
func (c *Controller) selectServers(ctx context.Context, selector *protocol.ServerSelector) (ids []uint32, err error) {
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	servers, rack, zone := c.state.Servers(), selector.GetRack(), selector.GetZone()
	if selector.GetServer() != "" {
		server, err := c.findServer(selector.Server)
		if err != nil {
			return nil, err
		}
		servers = []*metadata.Server{server}
	} else if rack == "" && zone == "" {
		return nil, rpc.Errorf(rpc.InvalidArgument, "name a server, a rack or a zone")
	}
	selectedZone := ""
	for _, server := range servers {
		if rack != "" && server.Rack != rack || zone != "" && server.Location.Zone != zone || c.health.isReplaced(server.ID) && !server.IsInMaintenance() {
			continue
		}
		ids = append(ids, server.ID)
		// While a cluster is being labeled, a rack has servers with and without a zone.
		if selectedZone = cmp.Or(selectedZone, server.Location.Zone); server.Location.Zone != "" && server.Location.Zone != selectedZone {
			return nil, rpc.Errorf(rpc.InvalidArgument, "the zones %q and %q both have a rack %q; name the zone too", selectedZone, server.Location.Zone, rack)
		}
	}
	if len(ids) == 0 {
		return nil, rpc.Errorf(rpc.NotFound, "no volume server matches server %.256q, rack %.256q and zone %.256q", selector.GetServer(), rack, zone)
	}
	return ids, nil
}

func (c *Controller) describeSelection(ids []uint32) *protocol.SelectedServers {
	selected := new(protocol.SelectedServers)
	for _, id := range ids {
		selected.Addresses = append(selected.Addresses, c.getAddress(id))
	}
	return selected
}

func (c *Controller) isIsolated(server uint32) bool {
	return c.config.IsIsolated != nil && c.config.IsIsolated(server)
}

func (c *Controller) setMaintenance(ctx context.Context, request *protocol.MaintenanceRequest) (*protocol.SelectedServers, error) {
	ids, err := c.selectServers(ctx, request.Selector)
	if err != nil {
		return nil, err
	}
	if err := c.state.CheckFinalized(); err != nil {
		return nil, rpc.Errorf(rpc.Conflict, "maintenance: %w", err)
	}
	command := &metadata.ConfigureServer{Action: metadata.ConfigureServer_SET_MAINTENANCE, MaintainedServers: ids}
	if request.DurationSeconds > 0 {
		bounds, err := c.config.ReadClock(ctx)
		if err != nil {
			return nil, err
		}
		command.TimeUnix = bounds.Latest.Add(time.Second).Unix() + int64(request.DurationSeconds)
	}
	selected := c.describeSelection(ids)
	return selected, c.configure(commandguard.WithResponse(ctx, selected), command)
}

func (c *Controller) hasUploadQuorumOutsideMaintenance() bool {
	servers, workingDomains := c.state.Servers(), map[int]bool{}
	_, domains := scheduler.NumberFailureDomains(c.state, servers)
	for _, server := range servers {
		if domain := domains[server.ID]; domain != 0 && c.health.isReachable(server.ID) && !server.IsInMaintenance() {
			workingDomains[domain] = true
		}
	}
	return replicaset.HasUploadQuorum(len(workingDomains))
}

// IsExcludedFromUploads is the only reason for which a reachable server gets neither assigns nor new replicas: it is isolated or in
// maintenance. Maintenance is ignored while the others cannot save an upload, since assigns would then rank running servers like stopped ones.
func (c *Controller) IsExcludedFromUploads(server uint32) bool {
	return c.config.IsIsolated != nil && c.config.IsIsolated(server) || c.state.Server(server).IsInMaintenance() && !c.health.isMaintenanceIgnored.Load()
}

// expireMaintenance updates isMaintenanceIgnored, and ends each maintenance whose time is over by the clocks of a majority.
// The next round repeats whatever fails.
func (c *Controller) expireMaintenance(ctx context.Context) {
	servers := slices.DeleteFunc(slices.Clone(c.state.Servers()), func(server *metadata.Server) bool { return !server.IsInMaintenance() })
	if c.health.isMaintenanceIgnored.Store(len(servers) > 0 && !c.hasUploadQuorumOutsideMaintenance()); len(servers) == 0 {
		return
	}
	bounds, err := c.config.ReadClock(ctx)
	if err != nil {
		return
	}
	command := &metadata.ConfigureServer{Action: metadata.ConfigureServer_EXPIRE_MAINTENANCE, TimeUnix: bounds.Earliest.Unix()}
	for _, server := range servers {
		if server.MaintenanceEndUnix <= command.TimeUnix {
			command.MaintainedServers = append(command.MaintainedServers, server.ID)
		}
	}
	if len(command.MaintainedServers) > 0 && c.configure(ctx, command) == nil {
		c.logger.Info("maintenance has expired", "servers", command.MaintainedServers)
	}
}
