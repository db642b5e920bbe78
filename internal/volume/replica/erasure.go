package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// erasureRetryInterval is how often the files that a disk keeps outside its open replicas are checked for deletes.
const erasureRetryInterval = 30 * time.Second

// failedErasureDelay is the wait after an error, such as a replica that did not answer a comparison.
const failedErasureDelay = 5 * time.Second

// maxRetirementLag is the longest gap between heartbeats after which a server still assumes that a move has only just ended.
const maxRetirementLag = 5 * time.Second

// A comparison asks for the digests of this many files at a time, and waits up to maxComparisonDelay for an idle disk in between.
const (
	comparisonPageLength = 64
	maxComparisonDelay   = time.Second
	comparisonTimeout    = 30 * time.Second // Besides the time to read content.
)

// runErasure erases the disk's retired replicas and displaced copies.
func (m *Manager) runErasure(ctx context.Context, d *disk) {
	m.workers.Go(func() { m.runCatalogChecks(ctx, d) })
	m.workers.Go(func() { m.runDropReports(ctx, d) })
	d.unmatchedKeys = map[storage.ReplicaID][]uint32{}
	var kept, failed []*storage.ReplicaStore
	for retry := time.Tick(erasureRetryInterval); ; {
		var retired []*storage.ReplicaStore
		var earlyRetry <-chan time.Time
		if len(failed) > 0 {
			earlyRetry = time.After(failedErasureDelay)
		}
		select {
		case <-earlyRetry:
		case <-d.wakeErasure:
		case <-retry:
			retired, kept = kept, nil
			if err := m.eraseDisplacedCopies(ctx, d); err != nil && ctx.Err() == nil {
				m.config.Logger.Warn("erase displaced copies", "disk", d.Directory(), "error", err)
			}
		case <-ctx.Done():
			return
		}
		m.mutex.Lock()
		retired, failed, d.retired = slices.Concat(retired, failed, d.retired), nil, nil
		m.mutex.Unlock()
		for _, store := range retired {
			if m.hasOpenFiles(store) {
				failed = append(failed, store)
				continue
			}
			err := m.eraseRetired(d, store)
			if err != nil && ctx.Err() == nil {
				m.config.Logger.Error("erase retired replica", "volume", store.ID().Volume, "error", err)
			}
			if err != nil {
				failed = append(failed, store)
			} else if m.uncommitted.subtract(store, nil) || slices.Contains(d.ListReplicas(), store) {
				kept = append(kept, store)
			} else {
				d.observedRetirements.Delete(store.ID())
			}
		}
	}
}

// eraseRetired erases a retired replica, except for its uncommitted files; see uncommittedSet.
func (m *Manager) eraseRetired(d *disk, store *storage.ReplicaStore) error {
	// A full disk must still free space. eraseStore keeps its tombstones.
	if err := m.syncCatalog(d); err != nil && vfs.ClassifyError(err) != vfs.ClassNoSpace {
		return err
	}
	states, err := m.waitForFileStates(d, store.ID())
	if err != nil {
		return err
	}
	var stored, uncommitted bitmap.Bitmap
	// A volume is dropped only once no replica has such files.
	if isDropped := len(states.Volume.GetReplicas()) == 0; !isDropped {
		listKeys := store.ListKeys
		if states.Volume.IsRebuilt() { // No move has shown that other replicas have the files that a read fault hides.
			listKeys = store.ListAllKeys
		}
		if stored, _, err = listKeys(); errors.Is(err, storage.ErrClosed) && !slices.Contains(d.ListReplicas(), store) {
			return nil // It was retired twice, or its disk is closed.
		} else if err != nil {
			return err
		}
		uncommitted = stored.Subtract(states.Committed).Subtract(states.Deleted)
		live := stored.Intersect(states.Committed).Subtract(states.Deleted)
		if unheld, err := m.checkOtherCopies(states.Volume, live); err != nil {
			m.offerUnheldCopies(d, store, states.Volume, unheld)
			return err
		}
		if err := m.compareRetired(d, store, states.Volume, live); err != nil {
			return err
		}
	}
	// The emptied store shows the next recovery that this replica had no further file.
	isEvidence := states.Volume.GetMayLackFiles() && replicaset.IsInitial(store.ID().Replica)
	m.uncommitted.put(store, uncommitted)
	isReportDeferred, err := m.reportClearedVoter(d, store, states)
	if err != nil {
		return err
	}
	if uncommitted.Count() == 0 && !isEvidence && !isReportDeferred {
		return m.eraseStore(d, store, states)
	}
	if states.Volume.State == protocol.VolumeState_VOLUME_STATE_SEALED {
		d.catalog.SetUncommitted(store.ID().Volume, uncommitted)
	}
	if keys := slices.Collect(stored.Subtract(uncommitted).Keys()); len(keys) > 0 {
		if err := store.DiscardCopies(keys); err != nil {
			return err
		}
	}
	if store.GetStats().GarbageBytes == 0 {
		return nil
	}
	return store.Compact(m.ctx, nil)
}

// checkOtherCopies fails unless two replicas of volume hold each key of live. A move has checked that before
// it retired its source, but a recovery from outdated sources retires replicas that it has never seen.
// unheld has the keys that no replica holds.
func (m *Manager) checkOtherCopies(volume *protocol.Volume, live bitmap.Bitmap) (unheld bitmap.Bitmap, err error) {
	if !volume.IsRebuilt() {
		return nil, nil
	}
	var heldOnce bitmap.Bitmap
	for _, member := range volume.Replicas {
		states, err := m.session.GetFileStates(m.ctx, volume.Id, member.Id)
		if err != nil {
			return nil, err
		}
		live = live.Subtract(heldOnce.Intersect(states.Held)).Subtract(states.Deleted)
		heldOnce.AddAll(states.Held)
	}
	if fileCount := live.Count(); fileCount > 0 {
		return live.Subtract(heldOnce), fmt.Errorf("the replica is kept, because fewer than two others hold %d of its files", fileCount)
	}
	return nil, nil
}

// compareRetired keeps the copies of live files that have other content, if the replica took uploads and was never verified.
// It also compares each replica for which mayHaveLastCopy holds.
func (m *Manager) compareRetired(d *disk, store *storage.ReplicaStore, volume *protocol.Volume, live bitmap.Bitmap) error {
	if d.hasOnlySavedFiles(store) && !d.mayHaveLastCopy(store) {
		return nil
	}
	// While the files that failed the last attempt still fail, no replica reads the whole volume again.
	if err := m.compareKeys(d, store, volume, bitmap.New(d.unmatchedKeys[store.ID()]).Intersect(live)); err != nil {
		return err
	}
	return m.compareKeys(d, store, volume, live)
}

// mayHaveLastCopy reports whether the retired store may lack a successor that has just read its files: it is the target
// of a move, which may have been rolled back, or it was replaced while it was out of service.
func (d *disk) mayHaveLastCopy(store *storage.ReplicaStore) bool {
	_, isObserved := d.observedRetirements.Load(store.ID())
	return !replicaset.IsInitial(store.ID().Replica) || !isObserved
}

// compareKeys calls keepUniqueCopies for each page of live, and replaces the store's entry in d.unmatchedKeys.
func (m *Manager) compareKeys(d *disk, store *storage.ReplicaStore, volume *protocol.Volume, live bitmap.Bitmap) (failure error) {
	delete(d.unmatchedKeys, store.ID())
	for keys := range slices.Chunk(slices.Collect(live.Keys()), comparisonPageLength) {
		if err := d.Guard().WaitUntilIdle(m.ctx, maxComparisonDelay); err != nil {
			return err
		}
		err := m.keepUniqueCopies(d, store, volume, keys)
		if unmatched, isUnmatched := errors.AsType[unmatchedError](err); isUnmatched {
			d.unmatchedKeys[store.ID()] = append(d.unmatchedKeys[store.ID()], unmatched.keys...)
		}
		if errors.Is(err, errUnidentifiedCopies) {
			failure = err // The copies of the other pages are offered too.
		} else if err != nil {
			return err
		}
	}
	return failure
}

// waitForFileStates returns once a metadata node with a confirmed history has answered.
func (m *Manager) waitForFileStates(d *disk, id storage.ReplicaID) (*protocol.GetFileStatesResponse, error) {
	for {
		states, err := m.loadFileStates(m.ctx, d, id)
		if code := rpc.CodeOf(err); !code.IsNodeSpecific() && code != rpc.Overloaded || !async.Sleep(m.ctx, metaclient.HeartbeatInterval) {
			return states, err
		}
	}
}
