package storage

import "time"

// A tombstone costs a record and a checkpoint, which is two syncs that nothing else in a sealed replica shares. After ReleaseTombstones
// their durable copies are outside the replica, so a batch of only tombstones is deferred until the next other batch, or until these limits.
const (
	maxDeferredTombstoneCount = 256
	maxTombstoneDeferral      = time.Hour
)

// deferredTombstones is written by batches, under ReplicaStore.mutex.
type deferredTombstones struct {
	keys map[uint32]struct{}
	// files has the totals of the entries of keys, which GetStats counts as garbage.
	files totals
	timer *time.Timer // nil while keys is empty.
}

func (d *deferredTombstones) stopTimer() {
	if d.timer != nil {
		d.timer.Stop()
	}
}

// takeDeferredTombstones adds the deferred tombstones to the batch, unless its own can be deferred too.
func (b *batch) takeDeferredTombstones() {
	keys := b.replica.deferred.keys
	canDefer := len(b.requests) == 0 && b.replica.releasesTombstones.Load() && len(keys)+len(b.tombstones) < maxDeferredTombstoneCount
	if !canDefer && !b.writesTombstones {
		b.writesTombstones = true
		for key := range keys {
			b.tombstones = append(b.tombstones, key)
		}
	}
}

// deferTombstones replaces the write of a batch without writesTombstones.
func (b *batch) deferTombstones() {
	r, deferred := b.replica, &b.replica.deferred
	for _, key := range b.tombstones {
		// After an error, the key is not counted as garbage until its write.
		e, _ := r.findEntry(key)
		if _, isDeferred := deferred.keys[key]; isDeferred || e.state == stateDeleted {
			continue
		}
		r.mutex.Lock()
		if deferred.keys == nil {
			deferred.keys = map[uint32]struct{}{}
			deferred.timer = r.disk.tasks.AfterFunc(maxTombstoneDeferral, r.writeDeferredTombstones)
		}
		deferred.keys[key] = struct{}{}
		deferred.files.addEntry(e, 1)
		r.mutex.Unlock()
	}
}

func (r *ReplicaStore) writeDeferredTombstones() {
	r.mutex.RLock()
	keyCount := len(r.deferred.keys)
	r.mutex.RUnlock()
	if keyCount > 0 {
		_ = r.committer.runBarrier(func() {}) // A failed sync does not undo a tombstone.
	}
}
