package replica

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// serverListInterval bounds the age of a disk's protocol.ServerList, and the rate of its writes.
const serverListInterval = 15 * async.TickInterval

// runServerListUpdates keeps the newest protocol.ServerList on every registered disk.
func (m *Manager) runServerListUpdates(ctx context.Context) {
	var list *protocol.ServerList
	var written map[*disk]*protocol.ServerList
	for async.SleepUntilTick(ctx, serverListInterval) {
		if m.config.Version.Get() < version.Cluster4 || !m.session.HasSyncedWithin(serverListInterval) {
			continue
		}
		list = m.session.RefreshServerList(ctx, list)
		m.mutex.RLock()
		disks := m.listGrantedDisksLocked()
		m.mutex.RUnlock()
		previous := written
		written = make(map[*disk]*protocol.ServerList, len(disks))
		for _, d := range disks {
			// A full disk keeps its older list until a later attempt. The disk's guard reports any other error.
			if previous[d] == list || d.catalog.WriteServerList(list) == nil {
				written[d] = list
			}
		}
	}
}
