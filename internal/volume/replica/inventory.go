package replica

import (
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// placement is a replica that the metadata places on this server, and that has no storage.
type placement struct {
	id   storage.ReplicaID
	disk *Disk // nil if the disk is not usable.
	// attempted is closed by endAttempt, when no first attempt to create the storage is pending.
	attempted  chan struct{}
	endAttempt func()

	// Guarded by Manager.mutex.
	volume *protocol.Volume
	// mayLackFiles is set if the replica may have missed uploads, or lost them with its disk.
	mayLackFiles bool
}

// ListStoredVolumes implements session.Inventory.
func (m *Manager) ListStoredVolumes() (volumes []uint32) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, d := range m.listGrantedDisksLocked() {
		for id := range d.stores {
			volumes = append(volumes, id.Volume)
		}
	}
	return volumes
}

// SetCompactionPaused implements session.Inventory.
func (m *Manager) SetCompactionPaused(isPaused bool) {
	if m.compactionPaused.Swap(isPaused) != isPaused {
		m.changed.Notify()
	}
}

// ApplyTombstones implements session.Inventory. A replica that is opened later loads them with its states.
func (m *Manager) ApplyTombstones(volume uint32, keys []uint32) {
	if replica := m.Get(volume); replica != nil {
		replica.MarkDeleted(keys)
	}
}

// ApplyListing implements session.Inventory.
func (m *Manager) ApplyListing(volumes map[uint32]*protocol.Volume, index uint64) {
	for _, replica := range m.ListReplicas() {
		replica.discardStates()
	}
	for id, volume := range volumes {
		if volume == nil {
			m.config.Logger.Warn("keeping a replica of a volume that the metadata does not have", "volume", id)
		} else {
			m.ApplyVolume(volume)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, d := range m.listGrantedDisksLocked() {
		for id := range d.stores {
			if volume := volumes[id.Volume]; isRetired(volume, id.Replica) && m.MatchesCatalog(d, volume) {
				// ApplyVolume skips a catalog without an entry. After the erasure, only that entry shows a drop to a rebuild.
				m.PutVolume(d, CopyVolume(volume))
				d.retireLocked(id)
			}
		}
		d.isUsable = d.isUsable || index >= d.listingIndex
	}
	m.placeAllLocked()
}

// ApplyVolume implements session.Inventory. It opens, updates or retires the server's replica of volume.
func (m *Manager) ApplyVolume(volume *protocol.Volume) {
	volume = CopyVolume(volume)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordVolumeLocked(volume)
	current, unopened := m.replicas[volume.Id], m.unopened[volume.Id]
	if current != nil && volume.Epoch <= current.Volume().Epoch || unopened != nil && volume.Epoch < unopened.volume.Epoch {
		return
	}
	// The feed repeats epochs, and only the catalog remembers that of a retired replica.
	if id, d := m.findLocalMemberLocked(volume); current == nil && d != nil && isRetired(d.catalog.FindLaterVolume(volume, m.witness.GetRecoveryCount()), id.Replica) {
		return
	}
	if current != nil {
		for _, member := range current.Volume().Replicas {
			if d := m.findUsableDiskLocked(member.Disk); d != nil && isRetired(volume, member.Id) && m.MatchesCatalog(d, volume) {
				id := storage.ReplicaID{Volume: volume.Id, Replica: member.Id}
				if !current.origin.wasOpenedDuringMove && m.session.HasSyncedWithin(maxRetirementLag) {
					d.observedRetirements.Store(id, nil)
				}
				d.retireLocked(id)
			}
		}
	}
	m.placeLocked(volume, false)
	m.changed.Notify()
}

// CopyVolume returns a deep copy. A decoded message refers to the bytes of its whole response.
func CopyVolume(volume *protocol.Volume) *protocol.Volume {
	encoded, _ := volume.MarshalVT() // Neither step fails for a message that was decoded.
	copied := new(protocol.Volume)
	_ = copied.UnmarshalVT(encoded)
	return copied
}

// placeLocked opens the server's replica of volume, if it has one, or has its storage created. It closes any other.
func (m *Manager) placeLocked(volume *protocol.Volume, mayLackFiles bool) {
	m.closeColocatedReplicasLocked(volume.Id)
	id, d := m.findLocalMemberLocked(volume)
	if current := m.replicas[volume.Id]; current != nil {
		if current.id == id.Replica && current.disk == d {
			current.volume.Store(volume)
			current.updateStripe()
			return
		}
		current.isClosed.Store(true)
		m.incarnation.Add(1)
		delete(m.replicas, volume.Id)
		mayLackFiles = true
	}
	defer m.session.RequestHeartbeat()
	placed := m.unopened[volume.Id]
	mayLackFiles = mayLackFiles || placed != nil && placed.mayLackFiles
	hasStorage := d != nil && d.stores[id] != nil
	// Any other placement has come from a listing, or has waited for its disk.
	isOriginal := placed != nil && placed.id == id && placed.disk == d && !mayLackFiles && replicaset.IsInitial(id.Replica)
	if placed != nil && (hasStorage || placed.id != id || placed.disk != d) {
		delete(m.unopened, volume.Id)
		placed.endAttempt()
		placed = nil
	}
	switch {
	case hasStorage:
		replica := newReplica(m, volume, d, d.stores[id])
		replica.origin.isOriginal.Store(isOriginal)
		replica.origin.isOpenSinceCreation.Store(isOriginal)
		replica.origin.hasLinearHistory = d.lineage.takeClosedVolume(volume.Id) && !replica.states.IsDiverged() || isOriginal
		replica.origin.wasOpenedDuringMove = volume.ReplicaSet().FindSuccessor(id.Replica) >= 0
		if mayLackFiles {
			// This precedes the replica's publication, or it could overwrite the result of a comparison.
			replica.SetMissingCount(protocol.UnknownMissingCount)
		}
		m.startFencing(replica)
		m.replicas[volume.Id] = replica
		// A read without the log needs the states. Maintenance loads those of a sealed replica at once, but at a limited rate.
		if volume.State != protocol.VolumeState_VOLUME_STATE_SEALED {
			replica.StartLoading()
		}
		if replica.isLearner() {
			m.workers.Go(func() { replica.runMoveSync(m.ctx) })
		}
	case placed != nil:
		placed.volume = volume
	case id.Replica != 0:
		placed = &placement{id: id, disk: d, attempted: make(chan struct{}), volume: volume, mayLackFiles: mayLackFiles || d == nil}
		placed.endAttempt = sync.OnceFunc(func() { close(placed.attempted) })
		m.unopened[volume.Id] = placed
		if d == nil {
			placed.endAttempt()
		} else {
			d.wakeCreation.Notify()
		}
	}
}

// findLocalMemberLocked returns the server's replica of volume, or a zero id, and its disk if that is usable.
// Of several, as after the move of a disk, it returns the first on a usable disk.
func (m *Manager) findLocalMemberLocked(volume *protocol.Volume) (id storage.ReplicaID, d *Disk) {
	for _, member := range volume.Replicas {
		if member.Server == m.session.ServerID() && d == nil {
			id, d = storage.ReplicaID{Volume: volume.Id, Replica: member.Id}, m.findUsableDiskLocked(member.Disk)
			if d != nil && !m.MatchesCatalog(d, volume) {
				d = nil
			}
		}
	}
	return id, d
}

// placeAllLocked follows a change of the usable disks.
func (m *Manager) placeAllLocked() {
	var volumes []*protocol.Volume
	for _, replica := range m.replicas {
		volumes = append(volumes, replica.Volume())
	}
	for _, placed := range m.unopened {
		volumes = append(volumes, placed.volume)
	}
	for _, volume := range volumes {
		m.placeLocked(volume, true)
	}
	m.changed.Notify()
}

func (m *Manager) listUnopened(d *Disk) (unopened []*placement) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, placed := range m.unopened {
		if placed.disk == d {
			unopened = append(unopened, placed)
		}
	}
	return unopened
}

// finishCreation opens the replica of placed, unless it was retired meanwhile. store is nil after a failure.
func (m *Manager) finishCreation(placed *placement, store *storage.ReplicaStore) {
	defer placed.endAttempt()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if store == nil {
		placed.mayLackFiles = true
		return
	}
	placed.disk.stores[placed.id] = store // If it is retired, the next listing erases it.
	if m.unopened[placed.id.Volume] == placed {
		m.placeLocked(placed.volume, false)
		m.changed.Notify()
	}
}
