package storage

import (
	"errors"
	"slices"
)

// A retained file stays readable after its tombstone. It is for a download of a file whose delete only the store can make durable.

var errRetained = errors.New("a deleted file is still being downloaded")

// RetainFile keeps the file of key readable after a later delete, until ReleaseFile. Meanwhile, a compaction can only punch holes.
func (r *ReplicaStore) RetainFile(key uint32) { r.retainedFiles.LoadOrStore(key, new(record)) }

// ReleaseFile ends RetainFile, if that was called.
func (r *ReplicaStore) ReleaseFile(key uint32) { r.retainedFiles.Delete(key) }

// findRetainedFile returns nil unless e is the tombstone of a retained file. The result has a header only after saveRetainedHeader.
func (r *ReplicaStore) findRetainedFile(key uint32, e entry) *record {
	if e.state != stateDeleted || e.recordLength == 0 {
		return nil
	}
	value, _ := r.retainedFiles.Load(key)
	saved, _ := value.(*record)
	return saved
}

// saveRetainedHeader copies the header of a retained file to memory, before a tombstone overwrites it.
func (r *ReplicaStore) saveRetainedHeader(key uint32, e entry) {
	previous := r.findRetainedFile(key, e)
	if previous == nil {
		return
	}
	if rec, err := r.readFileRecord(key, e, 0); err == nil { // Without a header, the download continues at another replica.
		r.retainedFiles.CompareAndSwap(key, previous, &record{location: rec.location, header: slices.Clone(rec.header)})
		rec.release()
	}
}
