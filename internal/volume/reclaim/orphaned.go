package reclaim

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

// The feed covers only a disk's open replicas. This file compares the rest of the disk with the metadata. A store
// is orphaned if the metadata lacks its volume, has another under its id, or has a drop that may be of another.

// formerVolumeCheckInterval is how often a disk asks for the drops of volumes of which it has no replica any more.
const formerVolumeCheckInterval = 10 * time.Minute

func (s *Service) runCatalogChecks(ctx context.Context, d *replica.Disk) {
	var formerCheckTime time.Time
	for delay := replica.CatalogInterval; async.Sleep(ctx, delay); {
		stores, isUsable := s.manager.ListClosedStores(d)
		if !isUsable {
			continue
		}
		includesFormer := time.Since(formerCheckTime) >= formerVolumeCheckInterval
		if includesFormer {
			s.addFormerVolumes(d, stores)
		}
		s.addIncompleteVolumes(d, stores)
		delay = erasureRetryInterval
		if err := s.checkVolumes(ctx, d, stores, formerCheckTime.IsZero()); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("compare the catalog with the metadata", "disk", d.Directory(), "error", err)
			delay = failedErasureDelay
		} else if includesFormer {
			formerCheckTime = time.Now()
		}
	}
}

// addFormerVolumes adds a key to stores for each volume in the catalog of d that is not open there, unless this log has dropped it.
func (s *Service) addFormerVolumes(d *replica.Disk, stores map[uint32][]*storage.ReplicaStore) {
	for _, entry := range d.Catalog().ListEntries() {
		id := entry.Volume.Id
		isFinal := entry.Volume.IsDropped() && entry.RecoveryCount == s.config.Witness.GetRecoveryCount()
		if open := s.manager.Get(id); !isFinal && stores[id] == nil && (open == nil || open.Disk() != d) {
			stores[id] = nil
		}
	}
}

// addIncompleteVolumes adds a key to stores for each volume with MayLackFiles of which d has uncommitted files.
// The status reports those until the catalog has the waiver, and a retired replica gets no feed.
func (s *Service) addIncompleteVolumes(d *replica.Disk, stores map[uint32][]*storage.ReplicaStore) {
	for _, store := range s.manager.Uncommitted().ListStores() {
		id := store.ID().Volume
		if open := s.manager.Get(id); store.Disk() == d.Disk && stores[id] == nil && (open == nil || open.Disk() != d) && d.Catalog().GetVolume(id).GetMayLackFiles() {
			stores[id] = nil
		}
	}
}

func (s *Service) checkVolumes(ctx context.Context, d *replica.Disk, stores map[uint32][]*storage.ReplicaStore, isFirstCheck bool) error {
	volumes, err := s.session.FindVolumes(ctx, slices.Sorted(maps.Keys(stores)))
	if err != nil {
		return err
	}
	var orphanedBytes uint64
	for id, closed := range stores {
		volume := volumes[id]
		if volume != nil {
			volume = replica.CopyVolume(volume)
		}
		isDoubtfulDrop := volume.IsDropped() && !s.manager.MatchesCatalog(d, volume)
		if isDoubtfulDrop && (isFirstCheck || len(closed) > 0) && s.isDropKnownToPeer(ctx, d.Catalog().GetVolume(id)) {
			s.manager.PutVolume(d, volume)
		}
		known := d.Catalog().ListTombstonesExcept(id, nil)
		if s.manager.MatchesCatalog(d, volume) {
			s.manager.PutVolume(d, volume)
			closed = s.manager.RetireClosedStores(d, volume, closed)
			if len(closed) > 0 || isFirstCheck && volume.IsRebuilt() {
				states, err := s.manager.LoadFileStates(ctx, d, storage.ReplicaID{Volume: id})
				if err != nil {
					return err
				}
				known.AddAll(states.Committed)
				known.AddAll(states.Deleted)
			}
		}
		for _, store := range closed {
			byteCount, storeErr := s.checkClosedStore(d, store, volume, known)
			if byteCount > 0 && isFirstCheck {
				s.config.Logger.Warn("keeping files that the metadata lacks", "disk", d.Directory(), "replica", store.ID().String(), "bytes", byteCount)
			}
			orphanedBytes, err = orphanedBytes+byteCount, cmp.Or(err, storeErr)
		}
	}
	s.manager.Uncommitted().SetOrphanedBytes(d.ID(), orphanedBytes)
	return err
}

// checkClosedStore returns the size of store if it has a file that is not in known. It erases an empty one whose id another volume has taken.
func (s *Service) checkClosedStore(d *replica.Disk, store *storage.ReplicaStore, volume *protocol.Volume, known bitmap.Bitmap) (byteCount uint64, err error) {
	stored, _, err := store.ListAllKeys()
	if err != nil || stored.Subtract(known).Count() > 0 {
		return uint64(store.GetStats().SizeBytes), err
	}
	isReused := volume != nil && !s.manager.MatchesCatalog(d, volume)
	if !isReused {
		return 0, nil
	}
	evidence := retention.Evidence{Keys: slices.Collect(stored.Keys()), Deleted: d.Catalog().ListTombstonesExcept(volume.Id, nil)}
	if err := eraseStore(store, evidence, retention.Store{IsVolumeIDReused: isReused}); err != nil {
		return 0, err
	}
	s.manager.RemoveErasedStore(d, store.ID())
	return 0, nil
}

// isDropKnownToPeer reports whether the catalog of another replica of recorded has its drop, with its secret.
func (s *Service) isDropKnownToPeer(ctx context.Context, recorded *protocol.Volume) bool {
	isDrop := func(evidence *protocol.Evidence) bool {
		return evidence.Volume.IsDropped() && bytes.Equal(evidence.Volume.Secret, recorded.Secret)
	}
	return slices.ContainsFunc(recorded.GetReplicas(), func(member *protocol.VolumeMember) bool {
		ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
		defer cancel()
		request := &protocol.ListEvidenceRequest{FirstVolume: recorded.Id, EndVolume: recorded.Id + 1}
		// After an error, the files stay until the next check.
		response, _ := protocol.ListEvidence.Call(ctx, s.config.Peers.BulkClient(member.Location.GetAddress()), request)
		return slices.ContainsFunc(response.GetEvidence(), isDrop)
	})
}
