package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

// A download that began before a delete must finish. So a store gets the tombstone of an open file, and a retired
// store is erased, only once the file is closed. New reads do not depend on that: Replica.deleted refuses them.

const (
	// copyLeaseTime is how long a file counts as open after another replica has read a part of it.
	copyLeaseTime      = 4 * time.Second
	openFileShardCount = 64
)

type storedFile struct {
	store *storage.ReplicaStore
	key   uint32
}

type openFile struct {
	replica           *Replica
	openCount         int
	isTombstoneQueued bool
	// leaseEnd is set while a lease has one of openCount.
	leaseEnd time.Time
}

type openFileShard struct {
	mutex sync.Mutex
	files map[storedFile]openFile
}

// updateOpenFile runs change under the shard's mutex, and releases the copy if that closes it.
func (r *Replica) updateOpenFile(key uint32, change func(openFile) openFile) {
	shard, id := &r.manager.openFiles[key%openFileShardCount], storedFile{r.store, key}
	shard.mutex.Lock()
	previous, wasOpen := shard.files[id]
	file := change(previous)
	if file.replica = r; file.openCount == 0 {
		delete(shard.files, id)
	} else if shard.files == nil {
		shard.files = map[storedFile]openFile{id: file}
	} else {
		shard.files[id] = file
	}
	shard.mutex.Unlock()
	if !wasOpen || file.openCount > 0 {
		return
	}
	if file.isTombstoneQueued {
		r.store.ReleaseFile(key)
		r.store.StartDelete([]uint32{key})
	}
	if r.isClosed.Load() {
		r.disk.wakeErasure.Notify()
	}
}

// AddOpenCount changes the number of readers of key. Its copy stays in the store while there are any.
func (r *Replica) AddOpenCount(key uint32, delta int) {
	r.updateOpenFile(key, func(file openFile) openFile {
		file.openCount += delta
		return file
	})
}

// DeferOpenFiles takes ownership of keys, which are deleted, and returns those whose tombstones the
// caller may store. The store gets the others when their files are closed.
func (r *Replica) DeferOpenFiles(keys []uint32) []uint32 {
	if !r.canStoreTombstones(keys) {
		return nil // The replica is closed, and has not applied the states that the caller loaded.
	}
	return slices.DeleteFunc(keys, func(key uint32) (isOpen bool) {
		r.updateOpenFile(key, func(file openFile) openFile {
			isOpen = file.openCount > 0
			file.isTombstoneQueued = isOpen
			return file
		})
		return isOpen
	})
}

// startTombstones takes ownership of keys, which are deleted.
func (r *Replica) startTombstones(keys []uint32) { r.store.StartDelete(r.DeferOpenFiles(keys)) }

// PrepareTombstones precedes tombstones in the store that cannot be deferred. It keeps the open files among keys readable.
func (r *Replica) PrepareTombstones(keys []uint32) error {
	if !r.canStoreTombstones(keys) {
		return fmt.Errorf("store %d tombstones in volume %d: %w", len(keys), r.volumeID, retention.ErrRefused)
	}
	for _, key := range keys {
		r.updateOpenFile(key, func(file openFile) openFile {
			if file.isTombstoneQueued = file.openCount > 0; file.isTombstoneQueued {
				r.store.RetainFile(key)
			}
			return file
		})
	}
	return nil
}

func (r *Replica) canStoreTombstones(keys []uint32) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return retention.CanErase(retention.Evidence{Keys: keys, Deleted: r.states.DeletedKeys()})
}

// findOpenReplica returns a replica, which may be closed, that has an open file that matches; or nil.
func findOpenReplica(shards []openFileShard, matches func(storedFile) bool) (found *Replica) {
	for index := 0; index < len(shards) && found == nil; index++ {
		shards[index].mutex.Lock()
		for id, file := range shards[index].files {
			if matches(id) {
				found = file.replica
			}
		}
		shards[index].mutex.Unlock()
	}
	return found
}

func (m *Manager) HasOpenFiles(store *storage.ReplicaStore) bool {
	return findOpenReplica(m.openFiles[:], func(id storedFile) bool { return id.store == store }) != nil
}

// ResolveCopy is Resolve, but also finds a retired replica from which request continues a download.
func (m *Manager) ResolveCopy(ctx context.Context, request *protocol.ReadCopyRequest) (*Replica, error) {
	if len(request.Digest) > 0 && m.Get(request.Volume) == nil {
		matches := func(id storedFile) bool { return id.key == request.Key && id.store.ID().Volume == request.Volume }
		if retired := findOpenReplica(m.openFiles[request.Key%openFileShardCount:][:1], matches); retired != nil {
			return retired, nil
		}
	}
	return m.Resolve(ctx, request.Volume)
}

// ExtendLease keeps the file of key open for copyLeaseTime.
func (r *Replica) ExtendLease(key uint32) {
	r.updateOpenFile(key, func(file openFile) openFile {
		if file.leaseEnd.IsZero() {
			file.openCount++
			r.manager.workers.Go(func() { r.expireLease(key) })
		}
		file.leaseEnd = time.Now().Add(copyLeaseTime)
		return file
	})
}

func (r *Replica) expireLease(key uint32) {
	for remainingTime := copyLeaseTime; remainingTime > 0 && async.Sleep(r.manager.ctx, remainingTime); {
		r.updateOpenFile(key, func(file openFile) openFile {
			if remainingTime = time.Until(file.leaseEnd); remainingTime <= 0 {
				file.openCount, file.leaseEnd = file.openCount-1, time.Time{}
			}
			return file
		})
	}
}
