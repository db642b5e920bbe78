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
)

// uncommittedSet has the stored files of sealed volumes that are neither committed nor deleted.
//
// Such a file is nearly always left from an upload that failed. But it may be a saved file whose commit
// a restore took from the metadata, and no disk can tell the two apart: the last sync of an upload
// precedes its commit. So unless discardAbandoned has proof, it is kept until its id is deleted.
type uncommittedSet struct {
	mutex sync.Mutex
	sizes map[*storage.ReplicaStore]map[uint32]int64 // By key. None is empty.
	// foreignBytes has, by disk, the size of the stores with files that the metadata lacks.
	foreignBytes map[uint64]uint64
}

func (s *uncommittedSet) setForeignBytes(disk, byteCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.foreignBytes == nil {
		s.foreignBytes = map[uint64]uint64{}
	}
	s.foreignBytes[disk] = byteCount
}

// put replaces the files of store.
func (s *uncommittedSet) put(store *storage.ReplicaStore, keys bitmap.Bitmap) {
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
func (s *uncommittedSet) subtract(store *storage.ReplicaStore, deleted bitmap.Bitmap) (hasFiles bool) {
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
	d, s := m.findLoadedDisk(status.Disk), &m.uncommitted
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
	status.UnknownBytes = byteCount + s.foreignBytes[status.Disk]
}

// hasOnlySavedFiles reports whether store was added by a move, or verified after its seal.
func (d *disk) hasOnlySavedFiles(store *storage.ReplicaStore) bool {
	id := store.ID()
	return !replicaset.IsInitial(id.Replica) || d.catalog.IsVerified(id.Volume, id.Replica)
}

// isSavedContent reports whether the catalog proves that the copy of key in store, which has digest, was saved.
func (d *disk) isSavedContent(store *storage.ReplicaStore, key uint32, digest storage.Digest) bool {
	if mark := d.catalog.GetMark(store.ID().Volume, key); mark != 0 {
		return mark == catalog.ComputeMark(digest[:])
	}
	return d.hasOnlySavedFiles(store)
}

// isMissedByRecovery reports whether the disk has a proof that key, which is uncommitted in a rebuilt volume, was saved.
func (d *disk) isMissedByRecovery(store *storage.ReplicaStore, key uint32) bool {
	volume := store.ID().Volume
	return d.catalog.GetVolume(volume).IsRebuilt() && (d.hasOnlySavedFiles(store) || d.catalog.GetMark(volume, key) != 0)
}

// sumBytesByDisk also forgets the files of disks that have failed.
func (s *uncommittedSet) sumBytesByDisk() map[uint64]uint64 {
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
	disks, s := m.listLoadedDisks(), &m.uncommitted
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var files []uint64
	for store, sizes := range s.sizes {
		index := slices.IndexFunc(disks, func(d *disk) bool { return d.Disk == store.Disk() })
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
	return !r.isComparedAfterSeal.Load() || r.manager.uncommitted.subtract(r.store, r.deleted)
}
