package replica

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// UncommittedSet has the stored files of sealed volumes that are neither committed nor deleted.
//
// Such a file is nearly always left from an upload that failed. But it may be a saved file whose commit
// a restore took from the metadata, and no disk can tell the two apart: the last sync of an upload
// precedes its commit. So unless package reclaim has proof, it is kept until its id is deleted.
type UncommittedSet struct {
	mutex sync.Mutex
	sizes map[*storage.ReplicaStore]map[uint32]int64 // By key. None is empty.
	// orphanedBytes has, by disk, the size of the stores with files that the metadata lacks.
	orphanedBytes map[uint64]uint64
}

// Uncommitted returns the uncommitted copies of all disks.
func (m *Manager) Uncommitted() *UncommittedSet { return &m.uncommitted }

// HasFiles reports whether store has a file in the set.
func (s *UncommittedSet) HasFiles(store *storage.ReplicaStore) bool { return s.subtract(store, nil) }

// ListStores returns those for which HasFiles holds.
func (s *UncommittedSet) ListStores() []*storage.ReplicaStore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.sizes))
}

// SetOrphanedBytes records the size of the disk's stores with files that the metadata lacks.
func (s *UncommittedSet) SetOrphanedBytes(disk, byteCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.orphanedBytes == nil {
		s.orphanedBytes = map[uint64]uint64{}
	}
	s.orphanedBytes[disk] = byteCount
}

// Put replaces the files of store.
func (s *UncommittedSet) Put(store *storage.ReplicaStore, keys bitmap.Bitmap) {
	sizes := map[uint32]int64{}
	for key := range keys.Keys() {
		sizes[key], _ = store.GetSize(key) // The size is informational.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sizes == nil {
		s.sizes = map[*storage.ReplicaStore]map[uint32]int64{}
	}
	if s.sizes[store] = sizes; len(sizes) == 0 {
		delete(s.sizes, store)
	}
}

// subtract removes deleted, and reports whether store still has a file in the set.
func (s *UncommittedSet) subtract(store *storage.ReplicaStore, deleted bitmap.Bitmap) (hasFiles bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sizes := s.sizes[store]
	if maps.DeleteFunc(sizes, func(key uint32, _ int64) bool { return deleted.Contains(key) }); len(sizes) == 0 {
		delete(s.sizes, store)
	}
	return len(sizes) > 0
}

// addUnknownBytes sets DiskStatus.UnknownBytes. It moves there the uncommitted bytes of volumes that may lack files, and those of saved files.
func (m *Manager) addUnknownBytes(status *protocol.DiskStatus) {
	d, s := m.FindLoadedDisk(status.Disk), &m.uncommitted
	if d == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var byteCount uint64
	for store, sizes := range s.sizes {
		if store.Disk() != d.Disk {
			continue
		}
		mayLackFiles := d.catalog.GetVolume(store.ID().Volume).GetMayLackFiles()
		for key, size := range sizes {
			if mayLackFiles || d.isMissedByRecovery(store, key) {
				byteCount += uint64(max(size, 1))
			}
		}
	}
	status.UncommittedBytes -= min(byteCount, status.UncommittedBytes)
	status.UnknownBytes = byteCount + s.orphanedBytes[status.Disk]
}

// HasOnlySavedFiles reports whether store was added by a move, or verified after its seal.
func (d *Disk) HasOnlySavedFiles(store *storage.ReplicaStore) bool {
	id := store.ID()
	return !replicaset.IsInitial(id.Replica) || d.catalog.IsVerified(id.Volume, id.Replica)
}

// IsSavedContent reports whether the catalog proves that the copy of key in store, which has digest, was saved.
func (d *Disk) IsSavedContent(store *storage.ReplicaStore, key uint32, digest storage.Digest) bool {
	if mark := d.catalog.GetMark(store.ID().Volume, key); mark != 0 {
		return mark == catalog.ComputeMark(digest[:])
	}
	return d.HasOnlySavedFiles(store)
}

// isMissedByRecovery reports whether the disk has a proof that key, which is uncommitted in a rebuilt volume, was saved.
func (d *Disk) isMissedByRecovery(store *storage.ReplicaStore, key uint32) bool {
	volume := store.ID().Volume
	return d.catalog.GetVolume(volume).IsRebuilt() && (d.HasOnlySavedFiles(store) || d.catalog.GetMark(volume, key) != 0)
}

// sumBytesByDisk also forgets the files of disks that have failed.
func (s *UncommittedSet) sumBytesByDisk() map[uint64]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.sizes, func(store *storage.ReplicaStore, _ map[uint32]int64) bool { return store.Disk().Err() != nil })
	byteCounts := map[uint64]uint64{}
	for store, sizes := range s.sizes {
		for _, size := range sizes {
			byteCounts[store.Disk().ID()] += uint64(size)
		}
	}
	return byteCounts
}

func (m *Manager) listUncommittedCopies(_ context.Context, request *protocol.ListFilesRequest) (*protocol.UncommittedCopies, error) {
	disks, s := m.ListLoadedDisks(), &m.uncommitted
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var files []uint64
	for store, sizes := range s.sizes {
		index := slices.IndexFunc(disks, func(d *Disk) bool { return d.Disk == store.Disk() })
		if index < 0 {
			continue // The disk has failed.
		}
		for key := range sizes {
			if file := protocol.PackFile(store.ID().Volume, key); file >= request.Start && !disks[index].isMissedByRecovery(store, key) {
				files = append(files, file)
			}
		}
	}
	return &protocol.UncommittedCopies{Files: protocol.TakeUncommittedPage(files)}, nil
}

// mayHaveUncommitted returns protocol.ReplicaStatus.MayHaveUncommitted.
func (r *Replica) mayHaveUncommitted() bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return !r.status.isComparedAfterSeal.Load() || r.manager.uncommitted.subtract(r.store, r.states.DeletedKeys())
}

func (m *Manager) listUncommittedHolders(context.Context, *protocol.Empty) (*protocol.VolumeReplicas, error) {
	disks, response := m.ListLoadedDisks(), new(protocol.VolumeReplicas)
	isComplete := len(disks) == len(m.config.Disks.DescribeDisks())
	for _, d := range disks {
		for _, store := range d.ListReplicas() {
			id := store.ID()
			if r := m.Get(id.Volume); replicaset.IsInitial(id.Replica) && (r == nil || r.store != store || r.mayHaveUncommitted()) {
				response.Replicas = append(response.Replicas, &protocol.VolumeReplica{Volume: id.Volume, Replica: id.Replica})
			}
		}
		isComplete = isComplete && d.Err() == nil
	}
	// A disk that is closed at a shutdown lists no replica.
	if !isComplete || m.ctx.Err() != nil {
		// With this code, the caller does not count this server as unresponsive.
		return nil, rpc.Errorf(rpc.Misdirected, "a disk is out of service")
	}
	return response, nil
}

// RecordUncommitted takes the stored keys of the sealed volume that are neither committed nor deleted.
func (r *Replica) RecordUncommitted(uncommitted bitmap.Bitmap) {
	r.manager.uncommitted.Put(r.store, uncommitted)
	r.disk.catalog.SetUncommitted(r.volumeID, uncommitted)
	r.status.isComparedAfterSeal.Store(true)
}
