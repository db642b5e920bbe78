package storage

import (
	"errors"

	"github.com/mosaic-lens/smalti/internal/version"
)

// ErrNoRecord is the result of PersistDelete for a key that has no durable tombstone, and no file that a recovery could restore.
var ErrNoRecord = errors.New("the disk has neither the file nor space for its tombstone")

// headerTombstoneID is the upload id of a tombstone record that deletes the key in its header.
const headerTombstoneID = 1

// PersistDelete is Delete for a full disk: it makes the tombstone of key durable within the blocks that are allocated.
// It fails with ErrNoRecord if the index cannot take a checkpoint, and key has neither a block entry nor a record to overwrite.
func (r *ReplicaStore) PersistDelete(key uint32) error {
	if err := r.Delete([]uint32{key}); err != nil {
		return err
	}
	err := r.checkpoint()
	if errors.Is(err, ErrNoSpace) {
		err = r.overwriteWithTombstone(key)
	}
	if err != nil {
		return err
	}
	return r.disk.syncDirectory(r.disk.createdCount.Add(1)) // A checkpoint does not sync the name of the index.
}

// overwriteWithTombstone durably replaces the index entry of a deleted key or, if it has none yet, the record that a replay would read.
func (r *ReplicaStore) overwriteWithTombstone(key uint32) error {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	indexed, _, err := r.index.readEntry(key)
	if err != nil {
		return err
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
	h, payload := encodeTombstones([]uint32{key})
	if int(e.recordLength) < h.recordLength() && r.disk.options.ClusterVersion.Get() >= version.Cluster3 {
		h, payload[0] = encodeHeader(&headerFields{kind: kindTombstones, key: key, uploadID: headerTombstoneID}), nil
	}
	if e.state != stateDeleted || int(e.recordLength) < h.recordLength() || r.disk.journal.mayHaveEntries() {
		return ErrNoSpace
	}
	s, err := r.findSegment(e.location)
	if err != nil {
		return err
	}
	r.saveRetainedHeader(key, e)
	h.bind(r.salt, e.location)
	if err := s.records.writeAt(e.location.offset(), h, payload[0]); err != nil {
		return err
	}
	return r.syncLog()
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
	err := x.writeAt(getSectorOffset(at.sector), block)
	r.overwriteMutex.Unlock()
	if err != nil {
		return err
	}
	return x.sync()
}

// mayHaveEntries reports whether a recovery could repeat earlier writes to the logs.
func (j *journal) mayHaveEntries() bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.isBusy
}
