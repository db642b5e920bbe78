package replica

import (
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/catalog"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/session"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// disk is one disk of the server. Whatever the manager needs from it that may block
// is done by the disk's own workers, which hold no lock meanwhile.
type disk struct {
	*storage.Disk
	catalog                   *catalog.Catalog
	space                     atomic.Pointer[storage.Space]
	wakeCreation, wakeErasure async.Signal

	// Guarded by Manager.mutex.
	stores  map[storage.ReplicaID]*storage.Replica // All that are not retired.
	retired []*storage.Replica                     // To be erased.
}

func (m *Manager) newDisk(opened *storage.Disk) *disk {
	d := &disk{
		Disk: opened, catalog: m.openCatalog(opened), wakeCreation: async.NewSignal(), wakeErasure: async.NewSignal(),
		stores: map[storage.ReplicaID]*storage.Replica{},
	}
	for _, store := range opened.ListReplicas() {
		d.stores[store.ID()] = store
	}
	d.measureSpace()
	return d
}

func (d *disk) measureSpace() { d.space.Store(new(d.GetSpace())) }

func (d *disk) retireLocked(id storage.ReplicaID) {
	if store := d.stores[id]; store != nil {
		delete(d.stores, id)
		d.retired = append(d.retired, store)
		d.wakeErasure.Notify()
	}
}

func (m *Manager) listWorkingDisks() (working []*disk) {
	for _, d := range m.disks {
		if d.Err() == nil {
			working = append(working, d)
		}
	}
	return working
}

func (m *Manager) findWorkingDisk(id uint64) *disk {
	for _, d := range m.disks {
		if d.ID() == id && d.Err() == nil {
			return d
		}
	}
	return nil
}

// DescribeDisks implements session.Inventory.
func (m *Manager) DescribeDisks() (statuses []*protocol.DiskStatus) {
	for _, d := range m.listWorkingDisks() {
		space := d.space.Load()
		statuses = append(statuses, &protocol.DiskStatus{
			Disk: d.ID(), CapacityBytes: uint64(space.CapacityBytes), FreeBytes: uint64(space.FreeBytes),
		})
	}
	return statuses
}

// runCreation creates the storage of the disk's new replicas, retries those that failed, and measures its space.
func (m *Manager) runCreation(d *disk) {
	for {
		select {
		case <-d.wakeCreation:
		case <-time.After(session.HeartbeatInterval):
		case <-m.ctx.Done():
			return
		}
		for _, placed := range m.listUnopened(d) {
			store, err := m.createReplica(d, placed.id)
			if err != nil {
				m.config.Logger.Error("create replica", "volume", placed.id.Volume, "error", err)
			}
			m.finishCreation(placed, store)
		}
		d.measureSpace()
	}
}

// runErasure erases the disk's retired replicas.
func (m *Manager) runErasure(d *disk) {
	for {
		select {
		case <-d.wakeErasure:
		case <-m.ctx.Done():
			return
		}
		m.mutex.Lock()
		retired := d.retired
		d.retired = nil
		m.mutex.Unlock()
		for _, store := range retired {
			if err := m.eraseRetired(d, store); err != nil && m.ctx.Err() == nil {
				m.config.Logger.Error("erase retired replica", "volume", store.ID().Volume, "error", err)
			}
		}
	}
}
