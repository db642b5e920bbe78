package storage

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

// ErrNoRecord is the result of PersistDelete for a key that has no durable tombstone, and no file that a recovery could restore.
var ErrNoRecord = errors.New("the disk has neither the file nor space for its tombstone")

// headerTombstoneID is the upload id of a tombstone record that deletes the key in its header.
const headerTombstoneID = 1

// deleteGroup has the keys of the calls of PersistDelete that share their syncs.
type deleteGroup struct {
	keys bitmap.Bitmap
	// These are guarded by persistSlot.
	isFinished     bool
	err            error
	recordlessKeys bitmap.Bitmap
}

// PersistDelete is Delete for a full disk: it makes the tombstones of keys durable within the blocks that are allocated.
// It fails with ErrNoRecord if the index cannot take a checkpoint, and a key has neither a block entry nor a record to overwrite;
// the other keys are durable then. That takes several syncs, so the waiting calls share them, and each ends with its ctx.
func (r *ReplicaStore) PersistDelete(ctx context.Context, keys ...uint32) error {
	group := r.joinDeleteGroup(keys)
	if err := r.persistSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.persistSlot.Release(1)
	if !group.isFinished {
		r.mutex.Lock()
		r.openDeleteGroup = nil
		r.mutex.Unlock()
		group.err, group.isFinished = r.persistDeleteGroup(group), true
	}
	if group.err == nil && slices.ContainsFunc(keys, group.recordlessKeys.Contains) {
		return ErrNoRecord
	}
	return group.err
}

func (r *ReplicaStore) joinDeleteGroup(keys []uint32) *deleteGroup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.openDeleteGroup == nil {
		r.openDeleteGroup = new(deleteGroup)
	}
	for _, key := range keys {
		r.openDeleteGroup.keys.Add(key)
	}
	return r.openDeleteGroup
}

func (r *ReplicaStore) persistDeleteGroup(group *deleteGroup) error {
	if err := r.Delete(slices.Collect(group.keys.Keys())); err != nil {
		return err
	}
	return r.checkpointOrOverwrite(func() error {
		for key := range group.keys.Keys() {
			if err := r.overwriteWithTombstone(key); errors.Is(err, ErrNoRecord) {
				group.recordlessKeys.Add(key)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

// PersistTombstones is PersistDelete for every deleted key. A key without a record is no error.
func (r *ReplicaStore) PersistTombstones() error {
	return r.checkpointOrOverwrite(r.overwriteRecentTombstones)
}

// checkpointOrOverwrite syncs a checkpoint or, without space for one, the writes of overwrite, which it calls under filesMutex.
func (r *ReplicaStore) checkpointOrOverwrite(overwrite func() error) error {
	if err := r.syncCheckpoint(); !errors.Is(err, ErrNoSpace) {
		return err
	}
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	if err := overwrite(); err != nil {
		return err
	}
	return r.syncLogAndIndex()
}

// syncLogAndIndex requires filesMutex.
func (r *ReplicaStore) syncLogAndIndex() error {
	if err := r.syncLog(); err != nil {
		return err
	}
	return r.syncIndex()
}

// overwriteRecentTombstones calls overwriteWithTombstone for each tombstone after the last checkpoint, also after an error.
func (r *ReplicaStore) overwriteRecentTombstones() error {
	snapshot, firstErr := r.takeSnapshot()
	for _, e := range sortEntries(snapshot.recent) {
		if e.state != stateDeleted {
			continue
		}
		if err := r.overwriteWithTombstone(e.key); !errors.Is(err, ErrNoRecord) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

// overwriteWithTombstone replaces the index entry of a deleted key or, if it has none yet, the record that a replay would read.
// It requires filesMutex, and does not sync.
func (r *ReplicaStore) overwriteWithTombstone(key uint32) error {
	if r.overwrittenKeys.Contains(key) {
		return nil
	}
	indexed, _, err := r.index.readEntry(key)
	if err != nil {
		return err
	}
	if indexed.state == stateDeleted {
		return nil
	}
	if indexed.state != stateFree {
		return r.overwriteIndexEntry(keyedEntry{key, indexed.toTombstone()})
	}
	e, err := r.findEntry(key)
	if err != nil {
		return err
	}
	if e.state == stateDeleted && e.recordLength == 0 && r.checkFullyScanned() == nil && r.disk.CheckJournalsReplayed() == nil {
		return ErrNoRecord
	}
	if e.state == stateDeleted && e.location != 0 && e.location.segment() < r.segments[0].number {
		return nil // The compaction that removed the record has made the tombstone durable.
	}
	h, payload := encodeTombstones([]uint32{key})
	if int(e.recordLength) < h.recordLength() {
		h, payload[0] = encodeHeader(&headerFields{kind: kindTombstones, key: key, uploadID: headerTombstoneID}), nil
	}
	if e.state != stateDeleted || int(e.recordLength) < h.recordLength() || r.disk.journal.mayHaveEntries() {
		return ErrNoSpace
	}
	r.saveRetainedHeader(key, e)
	if err := r.overwriteRecord(e.location, h, payload[0]); err != nil {
		return err
	}
	r.overwrittenKeys.Add(key)
	return nil
}

// overwriteRecord writes a record over garbage of the log.
func (r *ReplicaStore) overwriteRecord(at location, h header, payload []byte) error {
	s, err := r.findSegment(at)
	if err != nil {
		return err
	}
	h.bind(r.salt, at)
	return s.records.writeAt(at.offset(), h, payload)
}

// overwriteIndexEntry replaces an entry of the index by one that is no longer. It requires filesMutex.
func (r *ReplicaStore) overwriteIndexEntry(change keyedEntry) error {
	x, block := r.index, make(indexBlock, sectorSize)
	at := x.blocks[x.findBlock(change.key)]
	if err := x.readBlock(at, block); err != nil {
		return err
	}
	block.encode(x.salt, at, appendMerged(nil, block.appendEntries(nil, at), []keyedEntry{change}))
	r.overwriteMutex.Lock()
	defer r.overwriteMutex.Unlock()
	return x.writeAt(getSectorOffset(at.sector), block)
}

// mayHaveEntries reports whether a recovery could repeat earlier writes to the logs.
func (j *journal) mayHaveEntries() bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.isBusy
}
