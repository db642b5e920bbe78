package replica

import (
	"context"
	"sync"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// uncommittedSet has the stored files of sealed volumes that are neither committed nor deleted.
//
// Such a file is nearly always left from an upload that failed. But it may be a saved file whose commit
// a restore took from the metadata, and no disk can tell the two apart: the last sync of an upload
// precedes its commit. So it is kept until its id is deleted, which is for the application to decide.
type uncommittedSet struct {
	mutex sync.Mutex
	keys  map[*storage.ReplicaStore]storage.Bitmap // None is empty.
}

func (s *uncommittedSet) put(store *storage.ReplicaStore, keys storage.Bitmap) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.putLocked(store, keys)
}

func (s *uncommittedSet) putLocked(store *storage.ReplicaStore, keys storage.Bitmap) {
	if s.keys == nil {
		s.keys = map[*storage.ReplicaStore]storage.Bitmap{}
	}
	if s.keys[store] = keys; keys.Count() == 0 {
		delete(s.keys, store)
	}
}

// subtract removes deleted, and reports whether store still has a file in the set.
func (s *uncommittedSet) subtract(store *storage.ReplicaStore, deleted storage.Bitmap) (hasFiles bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if keys := s.keys[store]; keys != nil {
		s.putLocked(store, keys.Subtract(deleted))
	}
	return s.keys[store] != nil
}

func (s *uncommittedSet) servePage(_ context.Context, request *protocol.ListFilesRequest) (*protocol.UncommittedCopies, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var files []uint64
	for store, keys := range s.keys {
		for key := range keys.Keys() {
			if file := protocol.PackFile(store.ID().Volume, key); file >= request.Start {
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
