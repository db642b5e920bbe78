package replica

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// serverListInterval is the interval at which a server fetches the protocol.ServerList, and repeats a failed write of it.
const serverListInterval = 15 * async.TickInterval

// runServerListUpdates keeps m.serverList current.
func (m *Manager) runServerListUpdates() {
	for async.SleepUntilTick(m.ctx, serverListInterval) {
		if m.config.Version.Get() < version.Cluster4 || !m.session.HasSyncedWithin(serverListInterval) {
			continue
		}
		m.serverList.Store(m.session.RefreshServerList(m.ctx, m.serverList.Load()))
		for _, d := range m.ListLoadedDisks() {
			d.wakeServerListWrites.Notify()
		}
	}
}

// runServerListWrites keeps m.serverList on d. Each disk has its own writer, so that one that hangs delays nothing else.
func (m *Manager) runServerListWrites(ctx context.Context, d *Disk) {
	var written *protocol.ServerList
	for {
		select {
		case <-d.wakeServerListWrites:
		case <-ctx.Done():
			return
		}
		// A full disk keeps its older list until a later attempt. The disk's guard reports any other error.
		if list := m.serverList.Load(); list != written && d.catalog.WriteServerList(list) == nil {
			written = list
		}
	}
}
