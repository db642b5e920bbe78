package repair

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const (
	// maxReadRepairs bounds the repairs that reads start. Maintenance finds the others.
	maxReadRepairs = 8
	// failedReadRepairDelay is how long reads start no repair of a corrupt copy after one has failed. The
	// fetches of a repair are reads too, so the repairs of two corrupt copies would restart each other.
	failedReadRepairDelay = time.Minute
)

// backgroundRepairs has the files that are being repaired because a read needed them.
type backgroundRepairs struct {
	mutex sync.Mutex
	files map[uint64]struct{}
	// retryTimes has the corrupt copies that are in their failedReadRepairDelay.
	retryTimes map[uint64]time.Time
	// corrupt has the copies whose repair failed or did not start, by volume.
	corrupt map[uint32]bitmap.Bitmap
}

// deferRepairLocked leaves a corrupt copy to maintenance, which reports it as missing until it is repaired.
func (s *backgroundRepairs) deferRepairLocked(r Repairer, key uint32) {
	if s.corrupt == nil {
		s.corrupt = map[uint32]bitmap.Bitmap{}
	}
	keys := s.corrupt[r.VolumeID()]
	keys.Add(key)
	s.corrupt[r.VolumeID()] = keys
	r.SetRepairHint()
}

func (s *backgroundRepairs) delayRetryLocked(file uint64) {
	if s.retryTimes == nil {
		s.retryTimes = map[uint64]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(s.retryTimes, func(_ uint64, retryTime time.Time) bool { return retryTime.Before(now) })
	s.retryTimes[file] = now.Add(failedReadRepairDelay)
}

// TakeCorruptKeys returns and forgets the corrupt copies that reads have found and not repaired.
func (r Repairer) TakeCorruptKeys() bitmap.Bitmap {
	repairs := &r.service.repairs
	repairs.mutex.Lock()
	defer repairs.mutex.Unlock()
	defer delete(repairs.corrupt, r.VolumeID())
	return repairs.corrupt[r.VolumeID()]
}

// startRepair repairs a file in the background. localErr is the error of the local copy, or nil if it has other content.
func (r Repairer) startRepair(key uint32, localErr error) {
	if errors.Is(localErr, storage.ErrOverloaded) || errors.Is(localErr, storage.ErrDiskFailed) {
		return // Neither says anything about the copy.
	}
	if r.service.manager.Get(r.VolumeID()) != r.Replica {
		return // r is closed or colocated, and backgroundRepairs is about the open replica of each volume.
	}
	isCorrupt := errors.Is(localErr, storage.ErrCorrupt)
	if isCorrupt {
		r.service.metrics.corruptReads.Inc()
	}
	r.SetRepairHint()
	repairs, file := &r.service.repairs, r.PackFile(key)
	repairs.mutex.Lock()
	defer repairs.mutex.Unlock()
	if _, isRunning := repairs.files[file]; isRunning || r.IsClosed() {
		return
	}
	if len(repairs.files) >= maxReadRepairs || time.Now().Before(repairs.retryTimes[file]) {
		if isCorrupt {
			repairs.deferRepairLocked(r, key)
		}
		return
	}
	if repairs.files == nil {
		repairs.files = map[uint64]struct{}{}
	}
	repairs.files[file] = struct{}{}
	r.service.workers.Go(func() {
		err := r.repair(r.service.ctx, []uint32{key}, isCorrupt, nil)
		if err != nil && r.service.ctx.Err() == nil {
			r.service.config.Logger.Warn("repair after a read failed", "error", err)
		}
		repairs.mutex.Lock()
		defer repairs.mutex.Unlock()
		delete(repairs.files, file)
		if err != nil && isCorrupt {
			repairs.delayRetryLocked(file)
			repairs.deferRepairLocked(r, key)
		}
	})
}
