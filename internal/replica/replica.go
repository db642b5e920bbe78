package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/digest"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/session"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// Replica is this server's replica of one volume. It is safe for concurrent use.
type Replica struct {
	manager      *Manager
	volumeID, id uint32
	signer       fileid.Signer
	digestScheme *digest.Scheme
	disk         *disk
	store        *storage.Replica
	volume       atomic.Pointer[protocol.Volume]
	// isClosed is set when the replica is retired or its disk fails. From then
	// on it gets no tombstones, so its states are stale.
	isClosed atomic.Bool
	// collisionCount grows when repair has replaced other content that had the committed digest, before
	// the key counts as verified. No pin tells a read that the copy which it opened earlier was that content.
	collisionCount atomic.Uint32

	uploadCount    atomic.Int32
	sawUpload      atomic.Bool
	hasRepairHint  atomic.Bool
	missingCount   atomic.Uint32
	finishedGrant  atomic.Uint64
	uploadingUntil time.Time // Only DescribeReplicas uses it.

	// The sets hold facts that never change, so they only grow.
	mutex   sync.RWMutex
	deleted storage.Bitmap
	// verified has the saved files whose local copy, if there is one, has the
	// committed content, unless it contradicts pinned.
	verified storage.Bitmap
	// pinned has the committed digests of files for which some replica had other content.
	pinned map[uint32]storage.Digest
	// isLoaded is set while the sets include a GetFileStates response and every change since.
	isLoaded bool
	// generation grows when the feed skips changes, which invalidates the loads in flight.
	generation uint64
	// loading is closed when the load that reads wait for ends.
	loading chan struct{}
}

func newReplica(manager *Manager, volume *protocol.Volume, d *disk, store *storage.Replica) *Replica {
	replica := &Replica{
		manager: manager, volumeID: volume.Id, id: store.ID().Replica,
		signer: fileid.NewSigner(volume.Id, volume.Secret), disk: d, store: store,
		digestScheme: digest.NewScheme(volume.FormatVersion(), volume.Secret),
	}
	replica.volume.Store(volume)
	return replica
}

// ID returns the replica's id within its volume.
func (r *Replica) ID() uint32 { return r.id }

// Volume returns the latest ordered state of the volume. The caller must not modify it.
func (r *Replica) Volume() *protocol.Volume { return r.volume.Load() }

// Store returns the replica's storage.
func (r *Replica) Store() *storage.Replica { return r.store }

// IsIssued reports whether the metadata tier issued id for this volume.
func (r *Replica) IsIssued(id fileid.ID) bool { return r.signer.Verify(id) }

// SetMissingCount sets the count of saved files without an intact copy that heartbeats report.
func (r *Replica) SetMissingCount(count uint32) { r.missingCount.Store(count) }

// FinishCompaction reports that the replica has used or given up a compaction grant.
func (r *Replica) FinishCompaction(grant uint64) {
	r.finishedGrant.Store(grant)
	r.manager.session.RequestHeartbeat()
}

// SetRepairHint notes that the replica probably lacks saved files, or has not reported them.
func (r *Replica) SetRepairHint() {
	r.hasRepairHint.Store(true)
	r.manager.changed.Notify()
}

// TakeRepairHint returns and clears the hint of SetRepairHint.
func (r *Replica) TakeRepairHint() bool { return r.hasRepairHint.Swap(false) }

// BeginUpload delays a routine seal of the volume until the matching EndUpload.
func (r *Replica) BeginUpload() { r.uploadCount.Add(1) }

// EndUpload ends BeginUpload.
func (r *Replica) EndUpload() {
	r.sawUpload.Store(true)
	r.uploadCount.Add(-1)
}

// GetUploadMode returns how an upload may write key. The replica claims a key only if it
// cannot have confirmed other content for it and lost that copy since.
func (r *Replica) GetUploadMode(key uint32) storage.Mode {
	volume := r.Volume()
	if volume.State >= protocol.VolumeState_VOLUME_STATE_SEALING {
		return storage.Confirm
	}
	for _, member := range volume.Replicas {
		if member.Id == r.id && key < member.KeyFloor {
			return storage.Confirm
		}
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.verified.Contains(key) {
		return storage.Confirm
	}
	return storage.Claim
}

// IsDeleted reports whether the replica knows of a tombstone for key.
func (r *Replica) IsDeleted(key uint32) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.deleted.Contains(key)
}

// MarkSaved records that the content which this process confirmed for key is
// committed. If the commit did not name this replica, it reports the copy.
func (r *Replica) MarkSaved(key uint32, isNamed bool) {
	r.markVerified(key)
	if !isNamed {
		r.manager.queueReport(r, key)
	}
}

func (r *Replica) markVerified(key uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.verified.Add(key)
}

// markDeleted takes ownership of keys.
func (r *Replica) markDeleted(keys []uint32) {
	r.mutex.Lock()
	keys = slices.DeleteFunc(keys, r.deleted.Contains)
	for _, key := range keys {
		r.deleted.Add(key)
	}
	r.mutex.Unlock()
	if len(keys) > 0 {
		r.store.StartDelete(keys)
	}
}

// pinLocked ignores a digest of the wrong length, which is an absent one.
func (r *Replica) pinLocked(key uint32, digest []byte) {
	if len(digest) != len(storage.Digest{}) {
		return
	}
	if r.pinned == nil {
		r.pinned = map[uint32]storage.Digest{}
	}
	r.pinned[key] = storage.Digest(digest)
}

func (r *Replica) getPinned(key uint32) (digest storage.Digest, isPinned bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	digest, isPinned = r.pinned[key]
	return digest, isPinned
}

// isVerified reports whether a local copy with the given digest is the committed content.
// The caller read the copy first: repair pins a digest before it replaces a
// copy, so a copy that was opened before the replacement is still refused.
func (r *Replica) isVerified(key uint32, digest storage.Digest) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.isVerifiedLocked(key, digest)
}

func (r *Replica) isVerifiedLocked(key uint32, digest storage.Digest) bool {
	pinned, isPinned := r.pinned[key]
	return r.isLoaded && r.verified.Contains(key) && (!isPinned || pinned == digest)
}

// StartCommit commits a file whose content the holders have fsynced. It calls
// done within a second, with SAVED, DELETED or SEALED. done must not block.
func (r *Replica) StartCommit(key uint32, holders [2]uint32, size int64, done func(protocol.FileState, error)) {
	r.manager.session.StartCommit(session.Commit{File: r.packFile(key), Holders: holders, Size: size}, done)
}

// Delete commits a tombstone. It returns the size of the file, or 0 if no copy is left.
func (r *Replica) Delete(ctx context.Context, key uint32) (size int64, err error) {
	size = r.findSize(ctx, key)
	if !r.IsDeleted(key) {
		if err := r.manager.session.Delete(ctx, r.packFile(key)); err != nil {
			return 0, err
		}
		r.markDeleted([]uint32{key})
	}
	return size, nil
}

// LookupFile returns the linearizable state of a file, within a second.
func (r *Replica) LookupFile(ctx context.Context, key uint32) (*protocol.FileRecord, error) {
	record, err := r.manager.session.LookupFile(ctx, r.packFile(key))
	if err == nil {
		r.applyRecord(key, record)
	}
	return record, err
}

// applyRecord adds the facts in the result of a lookup.
func (r *Replica) applyRecord(key uint32, record *protocol.FileRecord) {
	if record.State == protocol.FileState_FILE_STATE_DELETED {
		r.markDeleted([]uint32{key})
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pinLocked(key, record.PinnedDigest)
	if slices.ContainsFunc(record.Holders, func(holder *protocol.Replica) bool { return holder.Id == r.id }) {
		r.verified.Add(key)
	}
}

// LoadStates returns the linearizable file states of the volume. It does not write tombstones to storage.
func (r *Replica) LoadStates(ctx context.Context) (*protocol.GetFileStatesResponse, error) {
	r.mutex.RLock()
	generation := r.generation
	r.mutex.RUnlock()
	states, err := r.manager.session.GetFileStates(ctx, r.volumeID, r.id)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deleted.AddAll(states.Deleted)
	r.verified.AddAll(states.Held)
	for _, pin := range states.PinnedDigests {
		r.pinLocked(pin.Key, pin.Digest)
	}
	// A dropped volume has no bitmaps, and the feed may not have retired this replica yet.
	if generation == r.generation && !isRetired(states.GetVolume(), r.id) {
		r.isLoaded = true
	}
	return states, nil
}

func (r *Replica) discardStates() {
	r.mutex.Lock()
	r.isLoaded = false
	r.generation++
	r.mutex.Unlock()
	r.SetRepairHint()
}

// startLoading returns nil if the states are loaded, and otherwise a channel
// that is closed after an attempt to load them.
func (r *Replica) startLoading() <-chan struct{} {
	r.mutex.RLock()
	isLoaded := r.isLoaded
	r.mutex.RUnlock()
	if isLoaded {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.loading == nil {
		r.loading = make(chan struct{})
		go func() {
			_, _ = r.LoadStates(r.manager.ctx) // The waiters see that isLoaded is not set.
			r.mutex.Lock()
			defer r.mutex.Unlock()
			close(r.loading)
			r.loading = nil
		}()
	}
	return r.loading
}

// waitUntilLoaded returns when the states are loaded, an attempt has failed, or ctx ends.
func (r *Replica) waitUntilLoaded(ctx context.Context) (isLoaded bool) {
	if loading := r.startLoading(); loading != nil {
		select {
		case <-loading:
		case <-ctx.Done():
		}
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.isLoaded
}

func (r *Replica) packFile(key uint32) uint64 { return protocol.PackFile(r.volumeID, key) }
