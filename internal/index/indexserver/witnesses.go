package indexserver

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// volumeServers implements indexnode.Witnesses.
type volumeServers struct {
	metadata *rpc.Group
	peers    *rpc.Pool
}

func (v volumeServers) ListAddresses(ctx context.Context) ([]string, error) {
	servers, err := protocol.ListServerAddresses.CallAny(ctx, v.metadata, new(protocol.ServerAddresses))
	return servers.GetAddresses(), err
}

func (v volumeServers) ListWitnesses(ctx context.Context) (current, former replicaset.Witnesses, _ error) {
	listed, err := protocol.ListIndexWitnesses.CallAny(ctx, v.metadata, new(protocol.Empty))
	if rpc.CodeOf(err) == rpc.Unimplemented { // A node of release 0.4.0 precludes cluster version 5.
		return nil, nil, nil
	}
	return listed.GetDomainsByAddress(), listed.GetFormerDomainsByAddress(), err
}

func (v volumeServers) ExchangePosition(ctx context.Context, address string, offered *history.Position, replacedEra uint64) (*history.Position, error) {
	stored, err := protocol.ExchangeIndexPosition.Call(ctx, v.peers.Client(address), &protocol.IndexPositionOffer{Position: offered, ReplacedEra: replacedEra})
	return stored.GetPosition(), err
}
