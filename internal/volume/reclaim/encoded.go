package reclaim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

// stripeSearchInterval is the pause between two searches of a damaged stripe for unreadable files. Each reads all of it.
const stripeSearchInterval = 2 * time.Minute

// stripeSearches has the last search for each retired store whose volume has a damaged stripe.
type stripeSearches struct {
	mutex   sync.Mutex
	byStore map[*storage.ReplicaStore]stripeSearch
}

type stripeSearch struct {
	endTime time.Time
	// unreadable has the keys that no replica could read since then.
	unreadable bitmap.Bitmap
}

// swap stores next, unless it is the zero value. It forgets searches that have not been repeated.
func (s *stripeSearches) swap(store *storage.ReplicaStore, next stripeSearch) (previous stripeSearch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.byStore, func(_ *storage.ReplicaStore, search stripeSearch) bool {
		return time.Since(search.endTime) > stripeSearchInterval
	})
	if s.byStore == nil {
		s.byStore = map[*storage.ReplicaStore]stripeSearch{}
	}
	if previous = s.byStore[store]; !next.endTime.IsZero() {
		s.byStore[store] = next
	}
	return previous
}

// checkEncoding adds the proof that a retired store needs in a volume with an index replica, and fails unless that is complete.
func (s *Service) checkEncoding(d *replica.Disk, store *storage.ReplicaStore, volume *protocol.Volume, live bitmap.Bitmap, retirement *retention.Retirement) error {
	if !volume.HasIndexReplica() || live.Count() == 0 {
		return nil
	}
	proof, err := s.manager.CheckEncoding(s.ctx, volume)
	if retirement.Encoding = &proof; err == nil {
		return nil
	}
	if proof.IsVolumeSynced && !replicaset.CanDecode(proof.IntactShardCount, int(volume.Stripe.GetDataCount())) {
		s.offerUnreadableFiles(d, store, volume, live)
	}
	return fmt.Errorf("the replica is kept until every shard of the volume's stripe is intact: %w", err)
}

// hasEqualHeader reports whether a replica of volume identifies key as found. That proves a copy whose commit mark a crash has lost.
func (s *Service) hasEqualHeader(volume *protocol.Volume, key uint32, found copystate.ContentID) bool {
	local := map[uint32]copystate.ContentID{key: found}
	_ = s.removeMatchedCopies(volume, local, false, comparisonTimeout, bytes.Equal) // After an error, the next search asks again.
	return len(local) == 0
}

// offerUnreadableFiles offers the saved copies that no replica can read. Index replicas then add those to their stores.
func (s *Service) offerUnreadableFiles(d *replica.Disk, store *storage.ReplicaStore, volume *protocol.Volume, live bitmap.Bitmap) {
	previous, scheme := s.stripeSearches.swap(store, stripeSearch{}), digest.NewScheme(volume.FormatVersion(), volume.Secret)
	search := stripeSearch{endTime: previous.endTime}
	if !previous.endTime.IsZero() {
		live = live.Intersect(previous.unreadable)
	}
	for _, key := range slices.Collect(live.Keys()) {
		found, err := copies.Identify(scheme, store, key)
		if s.ctx.Err() != nil || err != nil || !d.IsSavedContent(store, key, found.Digest()) && !s.hasEqualHeader(volume, key, found) {
			continue
		}
		size, _ := store.GetSize(key) // It only extends the timeout.
		local := map[uint32]copystate.ContentID{key: found}
		// A replica that cannot read the file answers with an error.
		_ = s.removeMatchedCopies(volume, local, true, comparisonTimeout+copies.ComputeReadTime(size), func(found, _ []byte) bool { return len(found) > 0 })
		if len(local) > 0 {
			search.unreadable.Add(key)
			s.offerStoredCopies(volume, local, true)
		}
	}
	if search.endTime.IsZero() {
		search.endTime = time.Now()
	}
	s.stripeSearches.swap(store, search)
}
