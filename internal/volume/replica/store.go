package replica

import (
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// Store returns the replica's storage, for maintenance. Requests use the other methods of this file.
func (r *Replica) Store() *storage.ReplicaStore { return r.store }

// DiskID returns the id of the replica's disk.
func (r *Replica) DiskID() uint64 { return r.disk.ID() }

// GetFreeBytes returns the space that uploads can still use on the replica's disk.
func (r *Replica) GetFreeBytes() int64 { return r.disk.GetSpace().FreeBytes }

// GetStats describes the replica's files, without I/O. The sizes omit those in a stripe.
func (r *Replica) GetStats() storage.Stats {
	stats := r.store.GetStats()
	stats.FileCount += r.measureStripe().liveFileCount
	return stats
}

// StatCopy describes the local copy of key, which may not be the saved content.
func (r *Replica) StatCopy(key uint32) (storage.FileInfo, error) { return r.store.Stat(key) }

// StartAppend is storage.ReplicaStore.StartAppend. CheckVote precedes it.
func (r *Replica) StartAppend(upload storage.Upload, content [][]byte, done func(storage.FileInfo, error)) {
	r.store.StartAppend(upload, content, func(info storage.FileInfo, err error) {
		if err == nil && r.NeedsMarks() {
			r.recordVote(upload.Key, info.Digest)
		}
		done(info, err)
	})
}

// NewWriter is storage.ReplicaStore.NewWriter. CheckVote precedes it.
func (r *Replica) NewWriter() *storage.Writer { return r.store.NewWriter() }

// IsArchive reports whether the volume has the archive of the name index, which neither a full disk nor the largest file size may stop.
func (r *Replica) IsArchive() bool {
	return r.Volume().GetClass().GetCollection() == protocol.IndexCollection
}
