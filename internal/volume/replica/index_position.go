package replica

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// exchangeIndexPosition fails with the code Misdirected, so that the caller does not count this server as unresponsive.
func (m *Manager) exchangeIndexPosition(_ context.Context, offer *protocol.IndexPositionOffer) (*protocol.IndexPosition, error) {
	if len(m.ListLoadedDisks()) == 0 {
		return nil, rpc.Errorf(rpc.Misdirected, "the server has no disk in service")
	}
	return &protocol.IndexPosition{Position: m.indexPosition.Exchange(offer.Position, offer.ReplacedEra)}, nil
}

func (m *Manager) storeIndexPosition(d *Disk) error {
	position := m.indexPosition.GetStored()
	if position == nil || m.config.Version.Get() < version.Cluster5 {
		return nil
	}
	return d.catalog.StoreIndexPosition(position)
}
