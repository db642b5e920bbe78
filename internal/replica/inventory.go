package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/session"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// uploadLinger is how long a replica reports an upload after it has ended.
const uploadLinger = 2 * time.Second

// placement is a replica that the metadata places on this server, and that has no storage.
type placement struct {
	id   storage.ReplicaID
	disk *disk // nil if the disk does not work.
	// attempted is closed by endAttempt, when no first attempt to create the storage is pending.
	attempted  chan struct{}
	endAttempt func()

	// Guarded by Manager.mutex.
	volume *protocol.Volume
	// mayLackFiles is set if the replica may have missed uploads, or lost them with its disk.
	mayLackFiles bool
}

// DescribeReplicas implements session.Inventory.
func (m *Manager) DescribeReplicas() []session.ReplicaStatus {
	m.closeFailedReplicas()
	replicas, now := m.ListReplicas(), time.Now()
	statuses := make([]session.ReplicaStatus, len(replicas))
	for index, r := range replicas {
		if r.sawUpload.Swap(false) || r.uploadCount.Load() > 0 {
			r.uploadingUntil = now.Add(uploadLinger)
		}
		stats := r.store.GetStats()
		statuses[index] = session.ReplicaStatus{
			Volume: r.volumeID, Replica: r.id,
			SizeBytes: uint64(stats.SizeBytes), GarbageBytes: uint64(stats.GarbageBytes), FileCount: uint32(stats.FileCount),
			IsUploading: now.Before(r.uploadingUntil), FinishedCompactionGrant: r.finishedGrant.Load(), MissingCount: r.missingCount.Load(),
		}
	}
	return statuses
}

// ListStoredVolumes implements session.Inventory.
func (m *Manager) ListStoredVolumes() (volumes []uint32) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, d := range m.listWorkingDisks() {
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
		replica.markDeleted(keys)
	}
}

// ApplyListing implements session.Inventory.
func (m *Manager) ApplyListing(volumes map[uint32]*protocol.Volume) {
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
	for _, d := range m.listWorkingDisks() {
		for id := range d.stores {
			if isRetired(volumes[id.Volume], id.Replica) {
				d.retireLocked(id)
			}
		}
	}
}

// ApplyVolume implements session.Inventory. It opens, updates or retires the server's replica of volume.
func (m *Manager) ApplyVolume(volume *protocol.Volume) {
	volume = copyVolume(volume)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordVolumeLocked(volume)
	current, unopened := m.replicas[volume.Id], m.unopened[volume.Id]
	switch {
	case current != nil && volume.Epoch <= current.Volume().Epoch, unopened != nil && volume.Epoch < unopened.volume.Epoch:
		return
	case current == nil:
		m.placeLocked(volume, !m.session.IsStarted())
	case isRetired(volume, current.id):
		m.closeLocked(current)
		current.disk.retireLocked(current.store.ID())
		m.placeLocked(volume, false)
	default:
		current.volume.Store(volume)
	}
	m.changed.Notify()
}

// isRetired reports whether volume, which may be nil, has removed a replica for good.
func isRetired(volume *protocol.Volume, replicaID uint32) bool {
	return replicaID < volume.GetNextReplica() &&
		!slices.ContainsFunc(volume.Replicas, func(member *protocol.Replica) bool { return member.Id == replicaID })
}

// copyVolume returns a deep copy. A decoded message refers to the bytes of its whole response.
func copyVolume(volume *protocol.Volume) *protocol.Volume {
	encoded, _ := volume.MarshalVT() // Neither step fails for a message that was decoded.
	copied := new(protocol.Volume)
	_ = copied.UnmarshalVT(encoded)
	return copied
}

// placeLocked opens the server's replica of volume, if it has one, or has its storage created. No replica of volume is open.
func (m *Manager) placeLocked(volume *protocol.Volume, mayLackFiles bool) {
	defer m.session.RequestHeartbeat()
	id, d := m.findLocalMember(volume)
	placed := m.unopened[volume.Id]
	mayLackFiles = mayLackFiles || placed != nil && placed.mayLackFiles
	hasStorage := d != nil && d.stores[id] != nil
	if placed != nil && (hasStorage || placed.id != id || placed.disk != d) {
		delete(m.unopened, volume.Id)
		placed.endAttempt()
		placed = nil
	}
	switch {
	case hasStorage:
		replica := newReplica(m, volume, d, d.stores[id])
		if mayLackFiles {
			// This precedes the replica's publication, or it could overwrite the result of a comparison.
			replica.SetMissingCount(protocol.UnknownMissingCount)
		}
		m.replicas[volume.Id] = replica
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

// findLocalMember returns the server's replica of volume, or a zero id, and its disk if that works.
// A server has two while one on a failed disk is replaced.
func (m *Manager) findLocalMember(volume *protocol.Volume) (id storage.ReplicaID, d *disk) {
	for _, member := range volume.Replicas {
		if member.Server == m.session.ServerID() && d == nil {
			id, d = storage.ReplicaID{Volume: volume.Id, Replica: member.Id}, m.findWorkingDisk(member.Disk)
		}
	}
	return id, d
}

func (m *Manager) closeLocked(replica *Replica) {
	replica.isClosed.Store(true)
	delete(m.replicas, replica.volumeID)
}

// closeFailedReplicas closes the replicas on failed disks.
func (m *Manager) closeFailedReplicas() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, replica := range m.replicas {
		if replica.disk.Err() != nil {
			m.closeLocked(replica)
			m.placeLocked(replica.Volume(), true)
		}
	}
	for _, placed := range m.unopened {
		if placed.disk != nil && placed.disk.Err() != nil {
			m.placeLocked(placed.volume, true)
		}
	}
}

func (m *Manager) listUnopened(d *disk) (unopened []*placement) {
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
func (m *Manager) finishCreation(placed *placement, store *storage.Replica) {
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
