package reclaim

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
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

// erasureRetryInterval is how often the files that a disk keeps outside its open replicas are checked for deletes.
const erasureRetryInterval = 30 * time.Second

// failedErasureDelay is the wait after an error, such as a replica that did not answer a comparison.
const failedErasureDelay = 5 * time.Second

// comparisonTimeout bounds the comparison of a page of keys, besides the time to read their content.
const comparisonTimeout = 30 * time.Second

// unmatchedKeys has the keys that failed the last comparison of each retired replica of a disk.
type unmatchedKeys map[storage.ReplicaID][]uint32

// runErasure erases the disk's retired replicas and quarantined copies.
func (s *Service) runErasure(ctx context.Context, d *replica.Disk) {
	lastUnmatched := unmatchedKeys{}
	var kept, failed []*storage.ReplicaStore
	for retry := time.Tick(erasureRetryInterval); ; {
		var retired []*storage.ReplicaStore
		var earlyRetry <-chan time.Time
		if len(failed) > 0 {
			earlyRetry = time.After(failedErasureDelay)
		}
		select {
		case <-earlyRetry:
		case <-d.Retirements():
		case <-retry:
			retired, kept = kept, nil
			if err := s.eraseQuarantinedCopies(ctx, d); err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("erase displaced copies", "disk", d.Directory(), "error", err)
			}
		case <-ctx.Done():
			return
		}
		retired, failed = slices.Concat(retired, failed, s.manager.TakeRetiredStores(d)), nil
		for _, store := range retired {
			if s.manager.HasOpenFiles(store) {
				failed = append(failed, store)
				continue
			}
			err := s.eraseRetired(d, lastUnmatched, store)
			if err != nil && ctx.Err() == nil {
				s.config.Logger.Error("erase retired replica", "volume", store.ID().Volume, "error", err)
			}
			if err != nil {
				failed = append(failed, store)
			} else if s.manager.Uncommitted().HasFiles(store) || slices.Contains(d.ListReplicas(), store) {
				kept = append(kept, store)
			} else {
				d.ForgetRetirement(store.ID())
			}
		}
	}
}

// eraseRetired erases a retired replica, except for its uncommitted files; see replica.UncommittedSet.
func (s *Service) eraseRetired(d *replica.Disk, lastUnmatched unmatchedKeys, store *storage.ReplicaStore) error {
	// A full disk must still free space. eraseStore keeps its tombstones.
	if err := s.manager.SyncCatalog(d); err != nil && vfs.ClassifyError(err) != vfs.ClassNoSpace {
		return err
	}
	states, err := s.waitForFileStates(d, store.ID())
	if err != nil {
		return err
	}
	var stored, uncommitted bitmap.Bitmap
	evidence := retention.Evidence{IsDropped: states.IsDropped(), Deleted: slices.Clone(states.Deleted)}
	// A volume is dropped only once no replica has such files.
	if !states.IsDropped() {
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
		evidence.Retirement = retention.Retirement{
			Committed: states.Committed, IsCheckedByMove: !states.Volume.IsRebuilt(), HasEqualSuccessor: d.HasOnlySavedFiles(store) && !d.MayHaveLastCopy(store),
		}
		if unheld, err := s.checkOtherCopies(states.Volume, live, &evidence); err != nil {
			s.offerUnheldCopies(d, store, states.Volume, unheld)
			return err
		}
		if err := s.checkEncoding(d, store, states.Volume, live, &evidence.Retirement); err != nil {
			return err
		}
		if !evidence.Retirement.HasEqualSuccessor {
			if err := s.compareRetired(d, lastUnmatched, store, states.Volume, live); err != nil {
				return err
			}
			evidence.Retirement.Compared = live
			if err := s.checkEncoding(d, store, states.Volume, live, &evidence.Retirement); err != nil { // The comparison may have taken long.
				return err
			}
		}
		if proof := evidence.Retirement.Encoding; proof != nil {
			s.config.Logger.Info("erasing a full replica of an encoded volume", "volume", states.Volume.Id, "replica", store.ID().Replica, "shard_count", proof.ShardCount)
		}
	}
	// The emptied store shows the next recovery that this replica had no further file.
	isEvidence := states.Volume.GetMayLackFiles() && replicaset.IsInitial(store.ID().Replica)
	s.manager.Uncommitted().Put(store, uncommitted)
	isReportDeferred, err := s.reportClearedVoter(d, store, states)
	if err != nil {
		return err
	}
	if isObsolete := !isEvidence && !isReportDeferred; isObsolete && uncommitted.Count() == 0 {
		evidence.Keys = slices.Collect(stored.Keys())
		if err := s.saveTombstones(d, store, states); err != nil {
			return fmt.Errorf("the replica is kept until its tombstones are durable elsewhere: %w", err)
		}
		if err := d.RemoveManifest(store.ID()); err != nil {
			return err
		}
		return eraseStore(store, evidence, retention.Store{IsObsolete: isObsolete, AreTombstonesDurable: true})
	}
	if states.Volume.State == protocol.VolumeState_VOLUME_STATE_SEALED {
		d.Catalog().SetUncommitted(store.ID().Volume, uncommitted)
	}
	if evidence.Keys = slices.Collect(stored.Subtract(uncommitted).Keys()); len(evidence.Keys) > 0 {
		if err := discardCopies(store, evidence); err != nil {
			return err
		}
	}
	if !store.MayHaveGarbage() {
		return nil
	}
	return store.Compact(s.ctx, nil)
}

// checkOtherCopies adds the held bits of the replicas of volume to evidence, and fails unless they hold
// enough copies of each key of live. unheld has the keys that no replica holds.
func (s *Service) checkOtherCopies(volume *protocol.Volume, live bitmap.Bitmap, evidence *retention.Evidence) (unheld bitmap.Bitmap, err error) {
	retirement := &evidence.Retirement
	if retirement.IsCheckedByMove {
		return nil, nil
	}
	for _, member := range volume.Replicas {
		states, err := s.session.GetFileStates(s.ctx, volume.Id, member.Id)
		if err != nil {
			return nil, err
		}
		retirement.Held = append(retirement.Held, states.Held)
		evidence.Deleted.AddAll(states.Deleted)
	}
	fileCount := 0
	for key := range live.Subtract(evidence.Deleted).Keys() {
		if !retirement.IsReplicated(key) {
			fileCount++
		}
		if retirement.CountHolders(key) == 0 {
			unheld.Add(key)
		}
	}
	if fileCount > 0 {
		return unheld, fmt.Errorf("the replica is kept, because fewer than two others hold %d of its files", fileCount)
	}
	return nil, nil
}

// compareRetired keeps the copies of live files that have other content.
func (s *Service) compareRetired(d *replica.Disk, lastUnmatched unmatchedKeys, store *storage.ReplicaStore, volume *protocol.Volume, live bitmap.Bitmap) error {
	// While the files that failed the last attempt still fail, no replica reads the whole volume again.
	if err := s.compareKeys(d, lastUnmatched, store, volume, bitmap.New(lastUnmatched[store.ID()]).Intersect(live)); err != nil {
		return err
	}
	return s.compareKeys(d, lastUnmatched, store, volume, live)
}

// compareKeys calls keepUniqueCopies for each page of live, and replaces the store's entry in lastUnmatched.
func (s *Service) compareKeys(d *replica.Disk, lastUnmatched unmatchedKeys, store *storage.ReplicaStore, volume *protocol.Volume, live bitmap.Bitmap) (failure error) {
	delete(lastUnmatched, store.ID())
	for keys := range slices.Chunk(slices.Collect(live.Keys()), replica.ComparisonPageLength) {
		if err := d.Guard().WaitUntilIdle(s.ctx, replica.MaxComparisonDelay); err != nil {
			return err
		}
		err := s.keepUniqueCopies(d, store, volume, keys)
		if unmatched, isUnmatched := errors.AsType[unmatchedError](err); isUnmatched {
			lastUnmatched[store.ID()] = append(lastUnmatched[store.ID()], unmatched.keys...)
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
func (s *Service) waitForFileStates(d *replica.Disk, id storage.ReplicaID) (*protocol.GetFileStatesResponse, error) {
	for {
		states, err := s.manager.LoadFileStates(s.ctx, d, id)
		if code := rpc.CodeOf(err); !code.IsNodeSpecific() && code != rpc.Overloaded || !async.Sleep(s.ctx, metaclient.HeartbeatInterval) {
			return states, err
		}
	}
}

// reportClearedVoter calls protocol.ClearVoter for a retired store. After its erasure nothing else could show which keys it lacked,
// so it must be kept if isDeferred is set, which lasts until cluster version 4.
// It reports nothing for a store that may lack copies which it once had: one with a read fault, or on an outdated disk.
func (s *Service) reportClearedVoter(d *replica.Disk, store *storage.ReplicaStore, states *protocol.GetFileStatesResponse) (isDeferred bool, err error) {
	id := store.ID()
	if len(states.Volume.GetReplicas()) == 0 || states.Volume.Import != nil || states.Volume.IsRebuilt() || !replicaset.IsInitial(id.Replica) || d.IsDiverged(id.Volume) {
		return false, nil
	}
	if s.config.Version.Get() < version.Cluster4 { // A restart of a majority, or the removal of another voter, may yet set KeepsUncommitted.
		return true, nil
	}
	if !states.Volume.KeepsUncommitted {
		return false, nil
	}
	stored, _, err := store.ListAllKeys()
	if retained := stored.Subtract(states.Committed).Subtract(states.Deleted); err == nil && retained.Count() <= protocol.MaxRetainedKeyCount {
		return false, s.session.ClearVoter(s.ctx, id.Volume, id.Replica, slices.Collect(retained.Keys()))
	}
	return err != nil, nil // The read fault may end.
}
