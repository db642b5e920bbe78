package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/storage"
)

const (
	// listTimeout bounds one listing of the server's volumes.
	listTimeout = 10 * time.Second
	// maxNamedVolumeCount is the number of volumes that one ListVolumes call asks for by id.
	maxNamedVolumeCount = 256
)

// feed is the server's position in the log. Its mutex is held while changes are
// applied, so whoever reads a cursor also sees every change up to it.
type feed struct {
	mutex  sync.Mutex
	server uint32
	cursor uint64
	// listedIndex is the index at which the volumes were last listed. A metadata
	// node below it may not know that this server has one of them, and would omit
	// that volume's deletes.
	listedIndex uint64
	// reloadMutex is held while the volumes are listed, and is taken before mutex.
	reloadMutex sync.Mutex
}

func (f *feed) getServer() uint32 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.server
}

func (f *feed) getCursor() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.cursor
}

// applyChanges applies the response to a request with requestCursor. It reports
// whether the response covered all of the server's replicas.
func (m *Manager) applyChanges(requestCursor uint64, changes *protocol.SyncResponse) (isComplete bool, err error) {
	if changes.Reset_ {
		m.feed.reloadMutex.Lock()
		defer m.feed.reloadMutex.Unlock()
		if m.feed.getCursor() > requestCursor {
			return false, nil
		}
		m.metrics.resets.Inc()
		return false, m.reloadVolumes(m.ctx, changes.Cursor)
	}
	m.feed.mutex.Lock()
	defer m.feed.mutex.Unlock()
	if changes.Cursor > m.feed.cursor {
		m.feed.cursor = changes.Cursor
		for _, volume := range changes.Volumes {
			m.applyVolume(volume)
		}
	}
	m.applyTombstones(changes.Tombstones)
	return changes.Cursor >= m.feed.listedIndex, nil
}

// applyTombstones sorts files.
func (m *Manager) applyTombstones(files []uint64) {
	slices.Sort(files)
	for len(files) > 0 {
		volume, _ := protocol.UnpackFile(files[0])
		var keys []uint32
		for ; len(files) > 0 && uint32(files[0]>>32) == volume; files = files[1:] {
			keys = append(keys, uint32(files[0]))
		}
		if replica := m.Get(volume); replica != nil {
			replica.markDeleted(keys)
		}
	}
}

// loadVolumes opens the replicas of a server that has just registered.
func (m *Manager) loadVolumes(ctx context.Context) error {
	return m.reloadVolumes(ctx, m.heartbeats.registration)
}

// reloadVolumes moves the cursor forward without the changes in between: it
// lists the volumes instead, and discards the file states.
func (m *Manager) reloadVolumes(ctx context.Context, cursor uint64) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	request := &protocol.ListVolumesRequest{Server: m.feed.getServer(), MinIndex: cursor}
	volumes := map[uint32]*protocol.Volume{}
	listPage := func() (more bool, err error) {
		page, err := m.metadata.listVolumes.call(ctx, request)
		for _, volume := range page.GetVolumes() {
			volumes[volume.Id], request.AfterVolume = volume, volume.Id
		}
		request.MinIndex = max(request.MinIndex, page.GetIndex())
		return page.GetMore(), err
	}
	for more := true; more; {
		var err error
		if more, err = listPage(); err != nil {
			return err
		}
	}
	var stores []*storage.Replica
	var unlisted []uint32
	for _, disk := range m.listWorkingDisks() {
		stores = append(stores, disk.ListReplicas()...)
	}
	for _, store := range stores {
		if volumes[store.ID().Volume] == nil {
			unlisted = append(unlisted, store.ID().Volume)
		}
	}
	for page := range slices.Chunk(unlisted, maxNamedVolumeCount) {
		request.AfterVolume, request.Volumes = 0, page
		if _, err := listPage(); err != nil {
			return err
		}
	}

	m.feed.mutex.Lock()
	defer m.feed.mutex.Unlock()
	m.feed.cursor = max(m.feed.cursor, cursor)
	m.feed.listedIndex = max(m.feed.listedIndex, request.MinIndex)
	for _, replica := range m.ListReplicas() {
		replica.discardStates()
	}
	for _, volume := range volumes {
		m.applyVolume(volume)
	}
	for _, store := range stores {
		switch volume := volumes[store.ID().Volume]; {
		case volume == nil:
			m.config.Logger.Warn("keeping a replica of a volume that the metadata does not have", "volume", store.ID().Volume)
		case isRetired(volume, store.ID().Replica):
			go m.erase(store)
		}
	}
	return nil
}

func isRetired(volume *protocol.Volume, replicaID uint32) bool {
	return replicaID < volume.NextReplica &&
		!slices.ContainsFunc(volume.Replicas, func(member *protocol.Replica) bool { return member.Id == replicaID })
}

// applyVolume opens, updates or retires the server's replica of volume. The caller holds the feed's mutex.
func (m *Manager) applyVolume(volume *protocol.Volume) {
	current := m.Get(volume.Id)
	if current != nil && volume.Epoch <= current.Volume().Epoch {
		return
	}
	defer m.changed.Notify()
	volume = copyVolume(volume)
	if current != nil && !isRetired(volume, current.id) {
		current.volume.Store(volume)
		return
	}
	replica, isPlacedHere := m.openReplica(volume)
	m.mutex.Lock()
	if replica != nil && (!m.isStarted() || m.unopened[volume.Id] != nil) {
		// The disk may have been rolled back, so the replica is not intact until it is compared.
		// This precedes its publication, or it could overwrite the result of that comparison.
		replica.SetMissingCount(protocol.UnknownMissingCount)
	}
	delete(m.replicas, volume.Id)
	delete(m.unopened, volume.Id)
	if replica != nil {
		m.replicas[volume.Id] = replica
	} else if isPlacedHere {
		m.unopened[volume.Id] = volume
	}
	m.mutex.Unlock()
	if current != nil {
		current.isClosed.Store(true)
		go m.erase(current.store)
	}
	m.heartbeats.requestHeartbeat()
}

// copyVolume returns a deep copy. A decoded message refers to the bytes of its whole response.
func copyVolume(volume *protocol.Volume) *protocol.Volume {
	encoded, _ := volume.MarshalVT() // Neither step fails for a message that was decoded.
	copied := new(protocol.Volume)
	_ = copied.UnmarshalVT(encoded)
	return copied
}

// openReplica returns the server's replica of volume, and creates its storage if that is missing.
func (m *Manager) openReplica(volume *protocol.Volume) (replica *Replica, isPlacedHere bool) {
	for _, member := range volume.Replicas {
		if member.Server != m.feed.server {
			continue
		}
		isPlacedHere = true
		if disk := m.findDisk(member.Disk); disk != nil {
			store, err := disk.CreateReplica(storage.ReplicaID{Volume: volume.Id, Replica: member.Id})
			if err == nil {
				return newReplica(m, volume, store), true
			}
			m.config.Logger.Error("create replica", "volume", volume.Id, "error", err)
		}
	}
	return nil, isPlacedHere
}

func (m *Manager) findDisk(id uint64) *storage.Disk {
	for _, disk := range m.config.Disks {
		if disk.ID() == id && disk.Err() == nil {
			return disk
		}
	}
	return nil
}

// reconcileDisks closes the replicas on failed disks, and retries those that could not be created.
func (m *Manager) reconcileDisks() {
	m.feed.mutex.Lock()
	defer m.feed.mutex.Unlock()
	var retried []*protocol.Volume
	m.mutex.Lock()
	for volumeID, replica := range m.replicas {
		if replica.store.Disk().Err() != nil {
			replica.isClosed.Store(true)
			delete(m.replicas, volumeID)
			m.unopened[volumeID] = replica.Volume()
		}
	}
	for _, volume := range m.unopened {
		if slices.ContainsFunc(volume.Replicas, func(member *protocol.Replica) bool { return m.findDisk(member.Disk) != nil }) {
			retried = append(retried, volume)
		}
	}
	m.mutex.Unlock()
	for _, volume := range retried {
		m.applyVolume(volume)
	}
}

func (m *Manager) erase(store *storage.Replica) {
	if err := store.Erase(); err != nil && m.ctx.Err() == nil {
		m.config.Logger.Error("erase retired replica", "volume", store.ID().Volume, "error", err)
	}
}
