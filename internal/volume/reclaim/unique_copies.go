package reclaim

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// keepUniqueCopies calls QuarantineCopy for those keys of a retired replica whose content no replica of volume has.
func (s *Service) keepUniqueCopies(d *replica.Disk, store *storage.ReplicaStore, volume *protocol.Volume, keys []uint32) error {
	scheme, local := digest.NewScheme(volume.FormatVersion(), volume.Secret), map[uint32]copystate.ContentID{}
	timeout := comparisonTimeout
	verifiesContent := d.MayHaveLastCopy(store) // A corrupt copy keeps its stored digest.
	var failure error
	var readBytes int64
	for _, key := range keys {
		if found, err := copies.Identify(scheme, store, key); err == nil {
			local[key] = found
			if scheme.IsWeak() || verifiesContent {
				size, _ := store.GetSize(key) // After an error, the next attempt gets it.
				timeout += copies.ComputeReadTime(size)
				readBytes += size
			}
		} else if !s.manager.IsCopyCorrupt(store, key, err) {
			failure = err // The other keys are read too, so that their grace periods overlap.
		}
	}
	if failure != nil {
		return failure
	}
	if verifiesContent && readBytes > 0 { // The wait precedes the call, since its timeout does not allow for the rate.
		waitForRate, _ := s.maintenance.GetThrottles(store.Disk())
		if err := waitForRate(s.ctx, int(readBytes)); err != nil {
			return err
		}
	}
	failure = s.removeMatchedCopies(volume, local, verifiesContent, timeout, bytes.Equal)
	s.removeDeletedKeys(d, volume.Id, local)
	if len(local) > 0 && failure != nil {
		s.offerStoredCopies(volume, local, false)
	}
	var offerErr error
	if verifiesContent {
		saved := maps.Clone(local)
		if replicaset.IsInitial(store.ID().Replica) {
			maps.DeleteFunc(saved, func(key uint32, found copystate.ContentID) bool { return !d.IsSavedContent(store, key, found.Digest()) })
		}
		offerErr = s.offerUnidentifiedCopies(volume, saved, timeout)
	}
	if len(local) > 0 && failure != nil {
		return newUnmatchedError(failure, local)
	}
	for key, found := range local {
		if offerErr != nil { // The store stays, and an earlier attempt may have written the copy.
			if _, err := d.Quarantine().ReadRange(volume.Id, key, found[len(found)-copystate.DigestSize:], 0, 1); err == nil {
				continue
			}
		}
		if err := s.manager.QuarantineCopy(d, store, scheme, key); err != nil {
			s.offerStoredCopies(volume, local, false) // The store stays, so a repair can read it without a quarantined copy.
			return newUnmatchedError(err, local)
		}
	}
	if offerErr != nil {
		return newUnmatchedError(offerErr, local)
	}
	return nil
}

// removeDeletedKeys removes from local the keys that were deleted during the comparison. After a failed lookup, the remaining keys stay.
func (s *Service) removeDeletedKeys(d *replica.Disk, volume uint32, local map[uint32]copystate.ContentID) {
	for key := range local {
		if isDeleted, err := s.isDeletedFromOwnVolume(s.ctx, d, volume, key); err != nil {
			return
		} else if isDeleted {
			delete(local, key)
		}
	}
}

// unmatchedError is the failure of a comparison, with the keys for which no replica has shown a copy.
type unmatchedError struct {
	error
	keys []uint32
}

func newUnmatchedError(cause error, local map[uint32]copystate.ContentID) error {
	return unmatchedError{cause, slices.Collect(maps.Keys(local))}
}

func (e unmatchedError) Unwrap() error { return e.error }

// removeMatchedCopies deletes each key from local for which the answer of a replica of volume satisfies isMatch. It returns the first error of a call.
func (s *Service) removeMatchedCopies(
	volume *protocol.Volume, local map[uint32]copystate.ContentID, verifiesContent bool, timeout time.Duration, isMatch func(found, local []byte) bool,
) (failure error) {
	for _, member := range volume.Replicas {
		if len(local) == 0 {
			return nil
		}
		request := &protocol.ListStoredDigestsRequest{
			Disk: member.Disk, Volume: volume.Id, Replica: member.Id, Keys: slices.Sorted(maps.Keys(local)), Format: volume.Format, Secret: volume.Secret,
			VerifiesContent: verifiesContent,
		}
		ctx, cancel := context.WithTimeout(s.ctx, timeout)
		response, err := protocol.ListStoredDigests.Call(ctx, s.config.Peers.BulkClient(member.Location.GetAddress()), request)
		cancel()
		for index, found := range response.GetDigests() {
			if key := request.Keys[index]; isMatch(found, local[key]) {
				delete(local, key)
			}
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}
