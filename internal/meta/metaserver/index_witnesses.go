package metaserver

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

// serveListIndexWitnesses omits the servers that an operator has given up or replaced. Silence alone omits none from a restart.
func (s *Server) serveListIndexWitnesses(ctx context.Context, _ *protocol.Empty) (*protocol.IndexWitnesses, error) {
	read, err := s.runReadRound(ctx)
	if err == nil {
		err = read.waitForAll(ctx)
	}
	if err != nil || s.state.ClusterVersion() < version.Cluster5 {
		return new(protocol.IndexWitnesses), err
	}
	var all, working []replicaset.WitnessCandidate
	servers, topology := s.state.Servers(), replicaset.Topology{}
	hosts := scheduler.MergeHosts(s.state, servers)
	isInUse := func(disk metadata.Disk) bool { return !disk.Draining && disk.Admission != metadata.DiskLost }
	for _, server := range servers {
		if server.Draining || server.IsRevoked() || !slices.ContainsFunc(server.Disks, isInUse) {
			continue
		}
		domains := topology.AddServer(server.ID, replicaset.NewDomainNames(server.Location.Zone, server.Rack, hosts.GetHost(server.Host)))
		candidate := replicaset.WitnessCandidate{Address: server.Location.Address, Domains: domains}
		// Once repair has replaced a server, writes must outlast another failure, as uploads do.
		if all = append(all, candidate); !server.IsEmpty() || s.liveness.IsReachable(server.ID) {
			working = append(working, candidate)
		}
	}
	if len(working) == len(all) || len(working) < replicaset.WitnessDomainCount {
		return &protocol.IndexWitnesses{DomainsByAddress: replicaset.SelectWitnesses(all)}, nil
	}
	return &protocol.IndexWitnesses{DomainsByAddress: replicaset.SelectWitnesses(working), FormerDomainsByAddress: replicaset.SelectWitnesses(all)}, nil
}
