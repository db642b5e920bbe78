package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const (
	// One Repair call copies this many files at once, so that they share round trips and fsyncs.
	minRepairConcurrency, maxRepairConcurrency = 16, 128
	// maxReadRepairs bounds the repairs that reads start. Maintenance finds the others.
	maxReadRepairs = 8
	// failedReadRepairDelay is how long reads start no repair of a corrupt copy after one has failed. The
	// fetches of a repair are reads too, so the repairs of two corrupt copies would restart each other.
	failedReadRepairDelay = time.Minute
)

// Repair makes this replica a holder of those keys that are saved: it compares an
// unverified copy with a holder's, fetches one that is missing or has other
// content, and reports them. A file that fails does not stop the others.
func (r *Replica) Repair(ctx context.Context, keys []uint32, throttle storage.Throttle) error {
	return r.repair(ctx, keys, false, throttle)
}

// RepairCorrupt is Repair for a copy whose content is corrupt, which it always fetches.
func (r *Replica) RepairCorrupt(ctx context.Context, key uint32, throttle storage.Throttle) error {
	return r.repair(ctx, []uint32{key}, true, throttle)
}

func (r *Replica) repair(ctx context.Context, keys []uint32, isCorrupt bool, throttle storage.Throttle) error {
	r.waitUntilLoaded(ctx) // Without the states, every copy is compared with a holder's.
	files := make([]uint64, len(keys))
	for index, key := range keys {
		files[index] = r.packFile(key)
	}
	records, err := r.manager.session.LookupFiles(ctx, files)
	if err != nil {
		return err
	}
	r.applyRecords(ctx, keys, records)

	var group errgroup.Group
	group.SetLimit(r.getRepairConcurrency())
	var mutex sync.Mutex
	var held []uint32
	memory := semaphore.NewWeighted(storage.MaxAppendSize)
	for index, record := range records {
		key := keys[index]
		if record.State != protocol.FileState_FILE_STATE_SAVED {
			continue
		}
		group.Go(func() error {
			if err := r.repairFile(ctx, key, record, isCorrupt, throttle, memory); err != nil {
				if errors.Is(err, storage.ErrDeleted) || r.isDeletedNow(ctx, key) {
					return nil
				}
				return fmt.Errorf("repair key %d of volume %d: %w", key, r.volumeID, err)
			}
			r.markVerified(key)
			mutex.Lock()
			defer mutex.Unlock()
			held = append(held, key)
			return nil
		})
	}
	err = group.Wait()
	r.mutex.Lock()
	r.updateDivergenceLocked()
	r.mutex.Unlock()
	if len(held) > 0 {
		err = errors.Join(err, r.manager.session.ReportHeld(ctx, r.describeHeld(held)))
	}
	return err
}

// getRepairConcurrency expects files like those that the replica has. Latency limits the repair of small ones.
func (r *Replica) getRepairConcurrency() int {
	stats := r.store.GetStats()
	fileCount := storage.MaxAppendSize * int64(stats.FileCount) / max(stats.SizeBytes-stats.GarbageBytes, 1)
	return int(min(max(fileCount, minRepairConcurrency), maxRepairConcurrency))
}

// isDeletedNow asks the metadata tier, because a holder may learn of a delete before this server.
func (r *Replica) isDeletedNow(ctx context.Context, key uint32) bool {
	if !r.IsDeleted(key) && ctx.Err() == nil {
		_, _ = r.LookupFile(ctx, key) // A failure leaves the file not known to be deleted.
	}
	return r.IsDeleted(key)
}

// repairFile returns nil once the local copy is durable and has the committed content.
// memory bounds the bytes that concurrent copies buffer, and so what they add to one sync.
func (r *Replica) repairFile(
	ctx context.Context, key uint32, record *protocol.FileRecord, isCorrupt bool, throttle storage.Throttle, memory *semaphore.Weighted,
) error {
	local, localErr := r.store.Stat(key)
	source := &File{replica: r, key: key, Info: local, isBackground: true}
	isWinner := localErr == nil && r.isVerified(key, local.Digest)
	if !isWinner {
		access := accessInfo
		if localErr != nil {
			access = accessForRepair
		} else if err := r.checkReplaceable(key, local.Digest); err != nil && !isCorrupt {
			return err
		}
		var err error
		if source, err = r.openRemote(ctx, key, record, access); err != nil {
			if localErr == nil && !isCorrupt && r.isLastSavedCopy(ctx, key, record, local.Digest) {
				return nil
			}
			if source = r.openCommittedOffer(ctx, key, throttle); source == nil {
				return err
			}
		}
	}
	if !isWinner && localErr == nil && local.Digest == source.Info.Digest {
		var err error
		if isWinner, err = r.hasContentOf(ctx, source, throttle); isWinner {
			err = r.pinReplacedCopy(ctx, source, throttle)
		}
		if err != nil {
			return err
		}
	}
	if isWinner && !isCorrupt {
		return nil
	}
	bufferedBytes := min(source.Info.Size, storage.MaxAppendSize)
	if err := memory.Acquire(ctx, bufferedBytes); err != nil {
		return err
	}
	defer memory.Release(bufferedBytes)
	if errors.Is(localErr, storage.ErrNotFound) {
		// A delayed upload of other content may claim the key first.
		if err := r.copyFile(ctx, source, r.GetClaimMode(), throttle); !errors.Is(err, storage.ErrConflict) {
			return err
		}
	}
	if !isWinner {
		if err := r.prepareReplacement(ctx, source, throttle); err != nil {
			return err
		}
	}
	return r.copyFile(ctx, source, storage.Replace, throttle)
}

// prepareReplacement pins the digest of source and keeps the local copy outside the store, unless
// that has the same content: an upload or another repair may have stored it since the first comparison.
func (r *Replica) prepareReplacement(ctx context.Context, source *File, throttle storage.Throttle) error {
	saved, err := source.identify(ctx, throttle)
	if err != nil {
		return err
	}
	local, localErr := identifyCopy(r.digestScheme, r.store, source.key)
	if localErr == nil && bytes.Equal(local, saved) {
		return nil
	}
	if err := r.pinDigest(ctx, source.key, saved); err != nil {
		return err
	}
	// An unscanned range outlasts the replacement, and a verified copy has the content that replaces it.
	if errors.Is(localErr, storage.ErrUnscanned) || errors.Is(localErr, storage.ErrUnreadable) && r.wasVerified(source.key) {
		return nil
	}
	if err := r.manager.keepDisplacedCopy(r.disk, r.store, r.digestScheme, source.key); err != nil {
		return fmt.Errorf("keep the copy that has other content: %w", err)
	}
	return nil
}

func (r *Replica) wasVerified(key uint32) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.verified.Contains(key)
}

// pinDigest commits the digest of a file before its local copy is replaced. If
// the disk is later rolled back to that copy, the pin shows that it lost, also after a loss of the metadata.
func (r *Replica) pinDigest(ctx context.Context, key uint32, saved contentID) error {
	err := r.manager.session.ReportHeld(ctx, &protocol.HeldKeys{
		Volume: r.volumeID, Replica: r.id, Token: r.token, PinnedDigests: []*protocol.PinnedDigest{{Key: key, Digest: saved}},
	})
	if err != nil {
		return err
	}
	r.mutex.Lock()
	r.pinLocked(key, saved)
	r.mutex.Unlock()
	return r.manager.syncCatalog(r.disk)
}

func (r *Replica) copyFile(ctx context.Context, source *File, mode storage.Mode, throttle storage.Throttle) error {
	writer := r.store.NewSizedWriter(source.Info.Size)
	defer writer.Close()
	// The throttle directly precedes the disk's work, which for a buffered file is all in Commit.
	output, isBuffered := io.Writer(writer), source.Info.Size <= storage.MaxAppendSize
	if !isBuffered {
		output = throttledWriter{ctx, writer, throttle}
	}
	if err := source.WriteRange(ctx, output, 0, source.Info.Size); err != nil {
		writer.Abort()
		return err
	}
	if isBuffered && throttle != nil {
		if err := throttle(ctx, int(source.Info.Size)); err != nil {
			return err
		}
	}
	upload := storage.Upload{
		Key: source.key, Attributes: source.Info.Attributes, Mode: mode, Digest: source.Info.Digest, ExpectedChecksum: &source.Info.Checksum,
	}
	if _, err := writer.Commit(upload); err != nil {
		return err
	}
	r.manager.metrics.repairedFiles.Inc()
	r.manager.metrics.repairedBytes.Add(float64(source.Info.Size))
	return nil
}

type throttledWriter struct {
	ctx      context.Context
	writer   io.Writer
	throttle storage.Throttle
}

func (w throttledWriter) Write(content []byte) (int, error) {
	if w.throttle != nil {
		if err := w.throttle(w.ctx, len(content)); err != nil {
			return 0, err
		}
	}
	return w.writer.Write(content)
}

// repairSet has the files that are being repaired because a read needed them.
type repairSet struct {
	mutex sync.Mutex
	files map[uint64]struct{}
	// retryTimes has the corrupt copies that are in their failedReadRepairDelay.
	retryTimes map[uint64]time.Time
	// corrupt has the copies whose repair failed or did not start, by volume.
	corrupt map[uint32]bitmap.Bitmap
	// offers has the displaced copies of other servers.
	offers         map[offeredContent]copyOffer
	offerPruneTime time.Time
}

// deferRepairLocked leaves a corrupt copy to maintenance, which reports it as missing until it is repaired.
func (s *repairSet) deferRepairLocked(r *Replica, key uint32) {
	if s.corrupt == nil {
		s.corrupt = map[uint32]bitmap.Bitmap{}
	}
	keys := s.corrupt[r.volumeID]
	keys.Add(key)
	s.corrupt[r.volumeID] = keys
	r.SetRepairHint()
}

func (s *repairSet) delayRetryLocked(file uint64) {
	if s.retryTimes == nil {
		s.retryTimes = map[uint64]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(s.retryTimes, func(_ uint64, retryTime time.Time) bool { return retryTime.Before(now) })
	s.retryTimes[file] = now.Add(failedReadRepairDelay)
}

// TakeCorruptKeys returns and forgets the corrupt copies that reads have found and not repaired.
func (r *Replica) TakeCorruptKeys() bitmap.Bitmap {
	repairs := &r.manager.repairs
	repairs.mutex.Lock()
	defer repairs.mutex.Unlock()
	defer delete(repairs.corrupt, r.volumeID)
	return repairs.corrupt[r.volumeID]
}

// startRepair repairs a file in the background. localErr is the error of the local copy, or nil if it has other content.
func (r *Replica) startRepair(key uint32, localErr error) {
	if errors.Is(localErr, storage.ErrOverloaded) || errors.Is(localErr, storage.ErrDiskFailed) {
		return // Neither says anything about the copy.
	}
	if r.manager.Get(r.volumeID) != r {
		return // r is closed or shadowed, and repairSet is about the open replica of each volume.
	}
	isCorrupt := errors.Is(localErr, storage.ErrCorrupt)
	if isCorrupt {
		r.manager.metrics.corruptReads.Inc()
	}
	r.SetRepairHint()
	repairs, file := &r.manager.repairs, r.packFile(key)
	repairs.mutex.Lock()
	defer repairs.mutex.Unlock()
	if _, isRunning := repairs.files[file]; isRunning || r.isClosed.Load() {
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
	r.manager.workers.Go(func() {
		err := r.repair(r.manager.ctx, []uint32{key}, isCorrupt, nil)
		if err != nil && r.manager.ctx.Err() == nil {
			r.manager.config.Logger.Warn("repair after a read failed", "error", err)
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
