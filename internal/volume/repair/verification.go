package repair

import (
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const verificationRetryDelay = 30 * time.Second

// RecordComparison takes the result of comparing the replica with its sealed volume: the stored keys
// that are neither committed nor deleted, and whether it has the committed content of every live file.
func (r Repairer) RecordComparison(uncommitted bitmap.Bitmap, isComplete bool) (err error) {
	r.RecordUncommitted(uncommitted)
	// The store of an index replica does not have its files.
	if !isComplete || uncommitted.Count() > 0 || r.Volume().MayLackFiles || r.IsIndex() {
		return nil
	}
	// A recovery takes the keys of a verified replica for all files of its volume.
	if !r.Disk().Catalog().IsVerified(r.VolumeID(), r.ID()) {
		if err = r.Store().PersistKeys(); err != nil && !errors.Is(err, storage.ErrNoSpace) {
			return err
		}
	}
	r.recordVerification(err == nil)
	return nil
}

// recordVerification records that the replica is verified, which may replace its marks. It first compares
// them with the copies that an earlier process stored, since those may be from another backup than the catalog.
func (r Repairer) recordVerification(isIndexDurable bool) {
	keys := r.ListUncheckedMarks()
	if keys.Count() == 0 || !r.NeedsMarks() || r.Disk().Catalog().IsVerified(r.VolumeID(), r.ID()) {
		r.StoreVerification(isIndexDurable)
	} else if _, isRunning := r.service.markChecks.LoadOrStore(r.Replica, nil); !isRunning {
		r.service.workers.Go(func() {
			defer r.service.markChecks.Delete(r.Replica)
			if err := r.repairContradictedCopies(r.service.ctx, keys); err == nil {
				r.StoreVerification(isIndexDurable)
			} else if async.Sleep(r.service.ctx, verificationRetryDelay) {
				r.SetRepairHint()
			}
		})
	}
}

func (r Repairer) repairContradictedCopies(ctx context.Context, keys bitmap.Bitmap) error {
	return r.VisitInIdleTime(ctx, keys, func(key uint32) error {
		if local, err := r.Store().Stat(key); err == nil && r.IsVerified(key, local.Digest) || r.IsDeleted(key) {
			return nil
		}
		return r.Repair(ctx, []uint32{key}, nil)
	})
}
