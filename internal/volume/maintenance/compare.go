package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// manifestTimeout bounds how long silent shards delay the load of the file states.
const manifestTimeout = 5 * time.Second

// difference is how a replica differs from the metadata.
type difference struct {
	isSealed bool
	// isDropped means that the metadata lists neither files nor deletes.
	isDropped bool
	// live are the committed files that are not deleted.
	live bitmap.Bitmap
	// absent are the live files without a local copy.
	absent bitmap.Bitmap
	// lost are those of them that the replica has held.
	lost bitmap.Bitmap
	// unheld adds those whose copy the metadata does not know to be the committed content.
	unheld         bitmap.Bitmap
	committedCount int
	// deletedCopies are the deleted files that had a local copy before the comparison.
	deletedCopies bitmap.Bitmap
}

// compare returns what the replica lacks, and turns its deleted files into garbage.
func (s *Service) compare(ctx context.Context, t *task) (d difference, err error) {
	manifestCtx, cancel := context.WithTimeout(ctx, manifestTimeout)
	defer cancel()
	encoded, manifestErr := t.replica.SyncManifest(manifestCtx)
	// A slot of the server is not held during disk I/O, or one hung disk would stop all comparisons.
	err = t.limits.checkSlots.run(ctx, func() error {
		var states *protocol.GetFileStatesResponse
		err := s.checkSlots.run(ctx, func() (err error) {
			if err = s.checkRate.wait(ctx, 1); err == nil {
				states, err = t.replica.LoadStates(ctx)
			}
			return err
		})
		if err != nil {
			return err
		}
		if err = manifestErr; err == nil {
			d, err = s.compareStore(t, states, encoded)
		}
		if err != nil {
			t.replica.SetMissingCount(protocol.UnknownMissingCount)
			s.update(func() { t.reconciliation.request(time.Now().Add(maxRetryDelay)) })
		}
		return err
	})
	return d, err
}

// compareStore takes the keys in the stripe of an index replica.
func (s *Service) compareStore(t *task, states *protocol.GetFileStatesResponse, encoded bitmap.Bitmap) (difference, error) {
	store := t.replica.Store()
	stored, tombstones, err := store.ListKeys()
	if err != nil {
		return difference{}, err
	}
	committed, deleted := bitmap.Bitmap(states.Committed), bitmap.Bitmap(states.Deleted)
	d := difference{isSealed: isSealed(states.Volume), live: committed.Subtract(deleted), committedCount: committed.Count()}
	d.isDropped = states.IsDropped()
	// A delete may have reached the disk after the states were read. Its file is not lost.
	var deletedSince bitmap.Bitmap
	for key := range d.live.Intersect(tombstones).Keys() {
		if t.replica.IsDeleted(key) {
			deletedSince.Add(key)
		}
	}
	d.live = d.live.Subtract(deletedSince)
	d.absent = d.live.Subtract(stored).Subtract(encoded)
	d.unheld = d.live.Subtract(d.live.Subtract(d.absent).Intersect(states.Held))
	d.lost = d.absent.Intersect(states.Held)

	d.deletedCopies = deleted.Intersect(stored)
	unmarked := deleted.Subtract(tombstones)
	if d.isSealed {
		// No upload can claim a key, so only a record needs a tombstone.
		store.ReleaseTombstones()
		unmarked = d.deletedCopies
	}
	if keys := t.replica.DeferOpenFiles(slices.Collect(unmarked.Keys())); len(keys) > 0 {
		if err := store.Delete(keys); err != nil {
			return d, err
		}
	}
	if d.isSealed {
		err = t.replica.RecordComparison(stored.Subtract(committed).Subtract(deleted), d.unheld.Count() == 0)
	}
	return d, err
}
