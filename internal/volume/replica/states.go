package replica

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// confirmGrant reports whether the replica had its disk's grant until the call. Only then do
// held bits that were read before it describe this copy of the disk, and not its successor.
func (r *Replica) confirmGrant(ctx context.Context) (isConfirmed bool, err error) {
	_, err = r.manager.session.WaitForBarrier(ctx, time.Now().Add(metaclient.RequestTimeout))
	return err == nil && !r.isClosed.Load(), err
}

// LookupFile returns the linearizable state of a file, within a second.
func (r *Replica) LookupFile(ctx context.Context, key uint32) (*protocol.FileRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	record, err := r.manager.session.LookupFile(ctx, r.PackFile(key))
	if err == nil {
		r.ApplyRecords(ctx, []uint32{key}, []*protocol.FileRecord{record})
	}
	return record, err
}

// VerifyCopy is IsVerified after the metadata has been asked. A caller's lookup
// does not suffice: the held bit that it found may be that of another copy of the disk.
func (r *Replica) VerifyCopy(ctx context.Context, key uint32, digest storage.Digest) bool {
	if r.WaitUntilLoaded(ctx) && !r.IsVerified(key, digest) {
		_, _ = r.LookupFile(ctx, key) // After a failure, the copy is still not verified.
	}
	return r.IsVerified(key, digest)
}

// ApplyRecords adds the facts in the results of a lookup of keys.
func (r *Replica) ApplyRecords(ctx context.Context, keys []uint32, records []*protocol.FileRecord) {
	var deleted []uint32
	held := map[uint32][]*protocol.VolumeMember{}
	r.mutex.Lock()
	for index, record := range records {
		key := keys[index]
		r.pinLocked(key, record.PinnedDigest)
		delete(r.marks.votes, key) // A repair may follow, and replace the copy.
		if record.State == protocol.FileState_FILE_STATE_DELETED {
			deleted = append(deleted, key)
		} else if r.states.Classify(key).Proof != copystate.Verified && len(record.PinnedDigest) == 0 && slices.ContainsFunc(record.Holders, r.IsMember) {
			held[key] = record.Holders
		}
	}
	r.mutex.Unlock()
	r.MarkDeleted(deleted)
	for index, record := range records {
		r.VerifyContent(keys[index], copystate.ContentID(record.PinnedDigest).KeyedDigest())
	}
	r.verifyHeldKeys(ctx, held)
	for index, record := range records {
		r.verifyByMark(keys[index], record)
	}
}

// verifyHeldKeys takes ownership of held, which has the holders by key.
func (r *Replica) verifyHeldKeys(ctx context.Context, held map[uint32][]*protocol.VolumeMember) {
	if len(held) == 0 {
		return
	}
	if isConfirmed, _ := r.confirmGrant(ctx); !isConfirmed {
		return // The copies are compared with another holder's instead.
	}
	r.mutex.Lock()
	for key := range held {
		switch {
		case !r.states.Classify(key).TrustsHeldBit():
		case r.needsComparison(key):
			continue
		case !r.MayHaveReplacedCopy(key): // Otherwise LoadStates reads the copy first.
			r.states.Apply(copystate.Proved{Key: key})
			r.queueMarkLocked(key)
		}
		delete(held, key)
	}
	r.mutex.Unlock()
	r.compareUnmarkedCopies(ctx, held)
}

// IsMember reports whether member is this replica, on this server.
func (r *Replica) IsMember(member *protocol.VolumeMember) bool {
	return member.Id == r.id && member.Server == r.manager.session.ServerID()
}

// LoadStates returns the linearizable file states of the volume, without the held bits that
// prove nothing about this copy of the disk. It does not write tombstones to storage.
func (r *Replica) LoadStates(ctx context.Context) (*protocol.GetFileStatesResponse, error) {
	r.mutex.RLock()
	resetCount := r.states.ResetCount()
	r.mutex.RUnlock()
	states, err := r.manager.LoadFileStates(ctx, r.disk, r.store.ID())
	if err != nil {
		return nil, err
	}
	isConfirmed, err := r.confirmGrant(ctx)
	if err != nil {
		return nil, err
	}
	// A dropped volume has no bitmaps, and the feed may not have retired this replica yet.
	if !isConfirmed || !slices.ContainsFunc(states.GetVolume().GetReplicas(), r.IsMember) {
		states.Held = nil
		return states, nil
	}
	var encoded bitmap.Bitmap
	if states.Held, encoded, err = r.splitHeldKeys(states.Held); err != nil {
		return nil, err
	}
	load := copystate.Loaded{ResetCount: resetCount, Deleted: states.Deleted, Held: states.Held, Suspect: r.checkReplacedCopies(states)}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasFencedEarlierVotes() {
		load.CommittedEarlier = states.Committed
	}
	for _, pin := range states.PinnedDigests {
		r.pinLocked(pin.Key, pin.Digest)
		load.Suspect.Add(pin.Key)
	}
	trusted := r.states.ListTrusted(load)
	encoded.AddAll(trusted)
	if states.Held = encoded; r.IsIndex() {
		r.stripe.committed = slices.Clone(states.Committed)
	}
	learned := slices.Collect(load.Deleted.Subtract(r.states.DeletedKeys()).Keys())
	r.disk.catalog.AddTombstones(r.volumeID, learned)
	// MarkDeleted skips the keys of any load, so their tombstones need a comparison that has loaded them too.
	if r.states.Phase() == copystate.Current && states.Volume.State == protocol.VolumeState_VOLUME_STATE_SEALED && (len(learned) > 0 || load.Deleted.Count() < r.states.DeletedKeys().Count()) {
		r.SetRepairHint()
	}
	load.Uncompared = r.queueMissingMarksLocked(trusted.Subtract(load.Deleted))
	r.applyAndUpdateLineageLocked(load)
	if states.Volume.State == protocol.VolumeState_VOLUME_STATE_SEALED {
		r.marks.votes = nil
	}
	r.recordRestartCountsLocked(states)
	return states, nil
}

// applyAndUpdateLineageLocked applies an event that may end the replica's divergence.
func (r *Replica) applyAndUpdateLineageLocked(event copystate.Event) {
	wasDiverged := r.states.IsDiverged()
	if r.states.Apply(event); wasDiverged && !r.states.IsDiverged() {
		r.disk.lineage.clearDiverged(r.volumeID)
	}
}

func (r *Replica) discardStates() {
	r.mutex.Lock()
	r.states.Apply(copystate.FeedReset{})
	r.mutex.Unlock()
	r.SetRepairHint()
}

// StartLoading returns nil if the states are loaded, and otherwise a channel
// that is closed after an attempt to load them.
func (r *Replica) StartLoading() <-chan struct{} {
	r.mutex.RLock()
	isLoaded := r.states.Phase() == copystate.Current
	r.mutex.RUnlock()
	if isLoaded && r.confirmation.restartCount.Load() >= r.manager.session.GetRestartCount() {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.loading == nil {
		r.loading = make(chan struct{})
		r.manager.workers.Go(func() {
			_, _ = r.LoadStates(r.manager.ctx) // The waiters see that the phase is not Current.
			r.mutex.Lock()
			defer r.mutex.Unlock()
			close(r.loading)
			r.loading = nil
		})
	}
	return r.loading
}

// WaitUntilLoaded returns when the states are loaded, an attempt has failed, or ctx ends.
func (r *Replica) WaitUntilLoaded(ctx context.Context) (isLoaded bool) {
	if loading := r.StartLoading(); loading != nil {
		select {
		case <-loading:
		case <-ctx.Done():
		}
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.states.Phase() == copystate.Current
}
