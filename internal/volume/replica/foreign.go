package replica

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// The feed covers only a disk's open replicas. This file compares the rest of the disk with the metadata. A store
// is foreign if the metadata lacks its volume, has another under its id, or has a drop that may be of another.

// formerVolumeCheckInterval is how often a disk asks for the drops of volumes of which it has no replica any more.
const formerVolumeCheckInterval = 10 * time.Minute

// matchesCatalog reports whether what the metadata says about volume applies to the files that d has under its id.
func (m *Manager) matchesCatalog(d *disk, volume *protocol.Volume) bool {
	return volume != nil && d.catalog.MatchesVolume(volume, m.witness.GetRecoveryCount())
}

// isDeletedFromOwnVolume reports whether the file that d has under a volume id and a key is deleted.
func (m *Manager) isDeletedFromOwnVolume(ctx context.Context, d *disk, volume, key uint32) (bool, error) {
	record, err := m.session.LookupFile(ctx, protocol.PackFile(volume, key))
	if err != nil || record.State != protocol.FileState_FILE_STATE_DELETED {
		return false, err
	}
	volumes, err := m.session.FindVolumes(ctx, []uint32{volume})
	return m.matchesCatalog(d, volumes[volume]), err
}

func (d *disk) hasStoreLocked(volume uint32) bool {
	for id := range d.stores {
		if id.Volume == volume {
			return true
		}
	}
	return false
}

func (m *Manager) runCatalogChecks(ctx context.Context, d *disk) {
	var formerCheckTime time.Time
	for delay := catalogInterval; async.Sleep(ctx, delay); {
		stores, isUsable := m.listClosedStores(d)
		if !isUsable {
			continue
		}
		includesFormer := time.Since(formerCheckTime) >= formerVolumeCheckInterval
		if includesFormer {
			m.addFormerVolumes(d, stores)
		}
		m.addIncompleteVolumes(d, stores)
		delay = erasureRetryInterval
		if err := m.checkVolumes(ctx, d, stores, formerCheckTime.IsZero()); err != nil && ctx.Err() == nil {
			m.config.Logger.Warn("compare the catalog with the metadata", "disk", d.Directory(), "error", err)
			delay = failedErasureDelay
		} else if includesFormer {
			formerCheckTime = time.Now()
		}
	}
}

// listClosedStores returns, by volume, the stores of d that are neither open nor retired.
func (m *Manager) listClosedStores(d *disk) (stores map[uint32][]*storage.ReplicaStore, isUsable bool) {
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

// addFormerVolumes adds a key to stores for each volume in the catalog of d that is not open there, unless this log has dropped it.
func (m *Manager) addFormerVolumes(d *disk, stores map[uint32][]*storage.ReplicaStore) {
	for _, entry := range d.catalog.ListEntries() {
		id := entry.Volume.Id
		isFinal := entry.Volume.IsDropped() && entry.RecoveryCount == m.witness.GetRecoveryCount()
		if open := m.Get(id); !isFinal && stores[id] == nil && (open == nil || open.disk != d) {
			stores[id] = nil
		}
	}
}

// addIncompleteVolumes adds a key to stores for each volume with MayLackFiles of which d has uncommitted files.
// The status reports those until the catalog has the waiver, and a retired replica gets no feed.
func (m *Manager) addIncompleteVolumes(d *disk, stores map[uint32][]*storage.ReplicaStore) {
	m.uncommitted.mutex.Lock()
	kept := slices.Collect(maps.Keys(m.uncommitted.sizes))
	m.uncommitted.mutex.Unlock()
	for _, store := range kept {
		id := store.ID().Volume
		if open := m.Get(id); store.Disk() == d.Disk && stores[id] == nil && (open == nil || open.disk != d) && d.catalog.GetVolume(id).GetMayLackFiles() {
			stores[id] = nil
		}
	}
}

func (m *Manager) checkVolumes(ctx context.Context, d *disk, stores map[uint32][]*storage.ReplicaStore, isFirstCheck bool) error {
	volumes, err := m.session.FindVolumes(ctx, slices.Sorted(maps.Keys(stores)))
	if err != nil {
		return err
	}
	var foreignBytes uint64
	for id, closed := range stores {
		volume := volumes[id]
		if volume != nil {
			volume = copyVolume(volume)
		}
		isDoubtfulDrop := volume.IsDropped() && !m.matchesCatalog(d, volume)
		if isDoubtfulDrop && (isFirstCheck || len(closed) > 0) && m.isDropKnownToPeer(ctx, d.catalog.GetVolume(id)) {
			m.putVolume(d, volume)
		}
		known := d.catalog.ListTombstonesExcept(id, nil)
		if m.matchesCatalog(d, volume) {
			m.putVolume(d, volume)
			closed = m.retireClosedStores(d, volume, closed)
			if len(closed) > 0 || isFirstCheck && volume.IsRebuilt() {
				states, err := m.loadFileStates(ctx, d, storage.ReplicaID{Volume: id})
				if err != nil {
					return err
				}
				known.AddAll(states.Committed)
				known.AddAll(states.Deleted)
			}
		}
		for _, store := range closed {
			byteCount, storeErr := m.checkClosedStore(d, store, volume, known)
			if byteCount > 0 && isFirstCheck {
				m.config.Logger.Warn("keeping files that the metadata lacks", "disk", d.Directory(), "replica", store.ID().String(), "bytes", byteCount)
			}
			foreignBytes, err = foreignBytes+byteCount, cmp.Or(err, storeErr)
		}
	}
	m.uncommitted.setForeignBytes(d.ID(), foreignBytes)
	return err
}

// retireClosedStores returns the stores that are neither retired nor members of volume.
func (m *Manager) retireClosedStores(d *disk, volume *protocol.Volume, stores []*storage.ReplicaStore) (remaining []*storage.ReplicaStore) {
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

// checkClosedStore returns the size of store if it has a file that is not in known. It erases an empty one whose id another volume has taken.
func (m *Manager) checkClosedStore(d *disk, store *storage.ReplicaStore, volume *protocol.Volume, known bitmap.Bitmap) (byteCount uint64, err error) {
	stored, _, err := store.ListAllKeys()
	if err != nil || stored.Subtract(known).Count() > 0 {
		return uint64(store.GetStats().SizeBytes), err
	}
	if volume == nil || m.matchesCatalog(d, volume) {
		return 0, nil
	}
	if err := store.Erase(); err != nil {
		return 0, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(d.stores, store.ID())
	if placed := m.unopened[volume.Id]; placed != nil {
		m.recordVolumeLocked(placed.volume)
		m.placeLocked(placed.volume, true)
	}
	return 0, nil
}

// isDropKnownToPeer reports whether the catalog of another replica of recorded has its drop, with its secret.
func (m *Manager) isDropKnownToPeer(ctx context.Context, recorded *protocol.Volume) bool {
	isDrop := func(evidence *protocol.Evidence) bool {
		return evidence.Volume.IsDropped() && bytes.Equal(evidence.Volume.Secret, recorded.Secret)
	}
	return slices.ContainsFunc(recorded.GetReplicas(), func(member *protocol.VolumeMember) bool {
		ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
		defer cancel()
		request := &protocol.ListEvidenceRequest{FirstVolume: recorded.Id, EndVolume: recorded.Id + 1}
		// After an error, the files stay until the next check.
		response, _ := protocol.ListEvidence.Call(ctx, m.config.Peers.BulkClient(member.Location.GetAddress()), request)
		return slices.ContainsFunc(response.GetEvidence(), isDrop)
	})
}
