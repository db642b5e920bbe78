package replica

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// persistExpiry fails with the code Misdirected, so that the caller does not count this server as unresponsive.
func (m *Manager) persistExpiry(ctx context.Context, request *protocol.PersistExpiryRequest) (*protocol.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	for {
		_, err := m.session.WaitForBarrier(ctx, deadline)
		// The catalog gets each record of a volume before the replica does.
		if local := m.Get(request.Volume); local != nil && collection.Marks(local.Volume().ExpiryMarks).EndKey() >= request.EndKey {
			if err = local.disk.WaitForCatalogSync(ctx); err == nil {
				return new(protocol.Empty), nil
			}
		}
		if err != nil || !async.Sleep(ctx, SettingsPollInterval) {
			return nil, rpc.Errorf(rpc.Misdirected, "the server has not stored the expiry of the keys below %d of volume %d", request.EndKey, request.Volume)
		}
	}
}
