package metaserver

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// serveListIndexWitnesses omits the servers that an operator has given up or replaced. Silence alone omits none.
func (s *Server) serveListIndexWitnesses(ctx context.Context, _ *protocol.Empty) (*protocol.IndexWitnesses, error) {
	read, err := s.runReadRound(ctx)
	if err == nil {
		err = read.waitForAll(ctx)
	}
	if err != nil || s.state.ClusterVersion() < version.Cluster5 {
		return new(protocol.IndexWitnesses), err
	}
	var candidates []replicaset.WitnessCandidate
	topology := replicaset.Topology{}
	isInUse := func(disk metadata.Disk) bool { return !disk.Draining && disk.Admission != metadata.DiskLost }
	for _, server := range s.state.Servers() {
		if !server.Draining && !server.IsRevoked() && slices.ContainsFunc(server.Disks, isInUse) {
			domains := topology.AddServer(server.ID, replicaset.NewDomainNames(server.Location.Zone, server.Rack, server.Host))
			candidates = append(candidates, replicaset.WitnessCandidate{Address: server.Location.Address, Domains: domains})
		}
	}
	return &protocol.IndexWitnesses{DomainsByAddress: replicaset.SelectWitnesses(candidates)}, nil
}
