package replica

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// maxRetirementLag is the longest gap between heartbeats after which a server still assumes that a move has only just ended.
const maxRetirementLag = 5 * time.Second

// MayHaveLastCopy reports whether the retired store may lack a successor that has just read its files: it is the target
// of a move, which may have been rolled back, or it was replaced while it was out of service.
func (d *Disk) MayHaveLastCopy(store *storage.ReplicaStore) bool {
	_, isObserved := d.observedRetirements.Load(store.ID())
	return !replicaset.IsInitial(store.ID().Replica) || !isObserved
}

func (d *Disk) retireLocked(id storage.ReplicaID) {
	if store := d.stores[id]; store != nil {
		delete(d.stores, id)
		d.retired = append(d.retired, store)
		d.wakeErasure.Notify()
	}
}

// isRetired reports whether volume, which may be nil, has permanently removed a replica.
func isRetired(volume *protocol.Volume, replicaID uint32) bool {
	return replicaID < volume.GetNextReplica() &&
		!slices.ContainsFunc(volume.Replicas, func(member *protocol.VolumeMember) bool { return member.Id == replicaID })
}

// ListClosedStores returns, by volume, the stores of d that are neither open nor retired.
func (m *Manager) ListClosedStores(d *Disk) (stores map[uint32][]*storage.ReplicaStore, isUsable bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	stores = map[uint32][]*storage.ReplicaStore{}
	for id, store := range d.stores {
		if open := m.replicas[id.Volume]; open == nil || open.store != store {
			stores[id.Volume] = append(stores[id.Volume], store)
		}
	}
	return stores, d.isUsable
}

// ListRetiredStores returns the stores of d that are retired and not erased yet.
func (m *Manager) ListRetiredStores(d *Disk) []*storage.ReplicaStore {
	stores := d.ListReplicas()
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.DeleteFunc(stores, func(store *storage.ReplicaStore) bool { return !d.isUsable || d.stores[store.ID()] != nil })
}

// RetireClosedStores returns the stores that are neither retired nor members of volume.
func (m *Manager) RetireClosedStores(d *Disk, volume *protocol.Volume, stores []*storage.ReplicaStore) (remaining []*storage.ReplicaStore) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, store := range stores {
		if id := store.ID(); isRetired(volume, id.Replica) {
			d.retireLocked(id)
		} else if volume.FindMember(id.Replica).GetDisk() != d.ID() {
			remaining = append(remaining, store)
		}
	}
	return remaining
}

// RemoveErasedStore follows the erasure of a store of ListClosedStores. A replica of another volume with that id can then be created.
func (m *Manager) RemoveErasedStore(d *Disk, id storage.ReplicaID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(d.stores, id)
	if placed := m.unopened[id.Volume]; placed != nil {
		m.recordVolumeLocked(placed.volume)
		m.placeLocked(placed.volume, true)
	}
}

// Retirements is signaled when a store of d is retired, or the last reader of a retired one ends. It has one receiver.
func (d *Disk) Retirements() <-chan struct{} { return d.wakeErasure }

// TakeRetiredStores returns the stores of d that were retired since the last call.
func (m *Manager) TakeRetiredStores(d *Disk) (retired []*storage.ReplicaStore) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	retired, d.retired = d.retired, nil
	return retired
}

// ForgetRetirement follows the erasure of a retired store.
func (d *Disk) ForgetRetirement(id storage.ReplicaID) {
	d.observedRetirements.Delete(id)
	d.deleteIntents.removeReplica(id)
}
