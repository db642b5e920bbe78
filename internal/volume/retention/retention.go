// Package retention has the one rule by which a volume server erases a copy or a store. It is pure: the caller collects the evidence.
//
// An error, a silence or an absence is no evidence. A new reason to erase is a new field of Evidence.
package retention

import (
	"errors"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// Evidence is what a volume server has established before an erasure. The zero value of each proof proves nothing.
type Evidence struct {
	// Keys are the local copies that the erasure removes.
	Keys []uint32
	// Store is set if it also removes their store.
	Store *Store
	// Unscanned is set if it also removes ranges of a log that could not be read.
	Unscanned *Unscanned
	// Shard is set if it removes a shard.
	Shard *Shard

	// IsDropped and Deleted must be about the copies' own volume, and not about another one with its id.
	IsDropped bool
	Deleted   bitmap.Bitmap
	// Acknowledged has an element for each initial voter that remembers all keys for which it
	// answered 201, and can take no further commit. It applies only to the keys of Uncommitted.
	Acknowledged []bitmap.Bitmap
	Uncommitted  bitmap.Bitmap
	Retirement   Retirement
	Replacement  Replacement
}

// Retirement describes a replica that the metadata has removed from its volume.
type Retirement struct {
	Committed bitmap.Bitmap
	// IsCheckedByMove is false in a rebuilt volume: a rebuild from outdated sources retires replicas that it has never seen.
	IsCheckedByMove bool
	// Held has the held bits of each current replica.
	Held []bitmap.Bitmap
	// HasEqualSuccessor is set if every copy has the saved content, and a successor has just read them all.
	HasEqualSuccessor bool
	// Compared has the keys whose copy equals that of a current replica, is quarantined, or is lost to corruption.
	Compared bitmap.Bitmap
	// Encoding is set if the volume has an index replica, whose held bits do not stand for a copy of its own.
	Encoding *Encoding
}

// Encoding describes a volume after the removal of a full replica or a shard, and the members of its active stripe.
type Encoding struct {
	// IsVolumeSynced is set once a majority of the voters have synced that state, so a rebuild of the metadata has the same stripe.
	IsVolumeSynced  bool
	HasIndexReplica bool
	// ShardCount is 0 if there is no active stripe. IntactShardCount of them have just been confirmed by their disks.
	ShardCount, IntactShardCount int
}

// Shard describes a shard of a volume that is not known to be dropped.
type Shard struct {
	// IsRemoved is set if the volume says explicitly that the stripe was removed, or that another disk has taken over the shard.
	IsRemoved bool
	Encoding  Encoding
}

// Replacement describes a repair that overwrites the copies with the saved content.
type Replacement struct {
	// HasSavedContent is set if the copy was written with that content.
	HasSavedContent bool
	// IsPinned is set once the saved digest is committed and in the catalog, which refutes the copy if a restore returns it.
	IsPinned bool
	// IsPreserved is set if the copy is quarantined, stays in the store, or has no readable bytes of other content.
	IsPreserved bool
}

// Store describes the store of a replica, apart from its copies.
type Store struct {
	// IsVolumeIDReused is set if the metadata has another volume under the store's id.
	IsVolumeIDReused bool
	// IsObsolete is set if the replica is retired, and no rebuild or confirmation needs to see which keys it lacked.
	IsObsolete bool
	// AreTombstonesDurable is set once the catalog, or a quorum of other replicas, has synced the store's tombstones.
	AreTombstonesDurable bool
}

// Unscanned describes a replica whose log may hide copies of any key.
type Unscanned struct {
	HasAllLiveFiles bool
	// AreCommitsFinal is set if neither a rebuild nor a repeated upload can commit a stored copy.
	AreCommitsFinal bool
}

// ErrRefused is the error of an erasure for which CanErase is false.
var ErrRefused = errors.New("the evidence does not permit the erasure")

// CanErase reports whether the erasure that evidence describes can lose neither a saved file nor a delete.
func CanErase(evidence Evidence) bool {
	if store := evidence.Store; store != nil && !store.IsVolumeIDReused && (!store.IsObsolete || !store.AreTombstonesDurable) {
		return false
	}
	if unscanned := evidence.Unscanned; unscanned != nil && (!unscanned.HasAllLiveFiles || !unscanned.AreCommitsFinal) {
		return false
	}
	if shard := evidence.Shard; shard != nil && !evidence.IsDropped && (!shard.IsRemoved || !shard.Encoding.isComplete()) {
		return false
	}
	for _, key := range evidence.Keys {
		if !evidence.isDeleted(key) && !evidence.isAbandoned(key) && !evidence.Retirement.isRedundant(key) && !evidence.Replacement.isSafe() {
			return false
		}
	}
	return true
}

func (e *Evidence) isDeleted(key uint32) bool { return e.IsDropped || e.Deleted.Contains(key) }

func (e *Evidence) isAbandoned(key uint32) bool {
	return e.Uncommitted.Contains(key) && len(e.Acknowledged) == replicaset.VoterCount && countSets(e.Acknowledged, key) == 0
}

func (r *Retirement) isRedundant(key uint32) bool {
	return r.Committed.Contains(key) && r.IsReplicated(key) && (r.HasEqualSuccessor || r.Compared.Contains(key)) &&
		(r.Encoding == nil || r.Encoding.isComplete())
}

func (e *Encoding) isComplete() bool {
	return e.IsVolumeSynced && e.IntactShardCount == e.ShardCount && (e.ShardCount > 0 || !e.HasIndexReplica)
}

// IsReplicated reports whether enough current replicas hold the committed key.
func (r *Retirement) IsReplicated(key uint32) bool {
	return r.IsCheckedByMove || replicaset.HasCopyQuorum(r.CountHolders(key))
}

// CountHolders returns the number of elements of Held that have key.
func (r *Retirement) CountHolders(key uint32) int { return countSets(r.Held, key) }

func (r Replacement) isSafe() bool { return r.HasSavedContent || r.IsPinned && r.IsPreserved }

func countSets(sets []bitmap.Bitmap, key uint32) (setCount int) {
	for _, set := range sets {
		if set.Contains(key) {
			setCount++
		}
	}
	return setCount
}
