package metaserver

import (
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// checkIndexWitnesses is controller.Config.CheckIndexWitnesses.
func (s *Server) checkIndexWitnesses(ctx context.Context, remainingAddresses []string) error {
	listed, err := s.serveListIndexWitnesses(ctx, new(protocol.Empty))
	if err != nil {
		return err
	}
	witnesses := replicaset.Witnesses(listed.DomainsByAddress)
	if witnesses.HasQuorum(remainingAddresses) {
		return nil
	}
	// This call comes last, since it waits for a silent metadata node if the cluster has no index.
	if _, err := indexrpc.ListAddresses(ctx, rpc.NewGroup(s.environment.Peers, s.listMembers())); errors.Is(err, indexrpc.ErrNoIndex) {
		return nil
	} else if err != nil {
		return err
	}
	absent := slices.DeleteFunc(witnesses.ListAddresses(), func(address string) bool { return slices.Contains(remainingAddresses, address) })
	return rpc.Errorf(rpc.Conflict, "writes to the name index need witnesses in %d failure domains, but these would be stopped, unavailable or in maintenance: %v",
		witnesses.GetQuorum(), absent)
}
