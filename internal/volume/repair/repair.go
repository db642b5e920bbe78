package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/read"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

const (
	// One Repair call copies this many files at once, so that they share round trips and fsyncs.
	minRepairConcurrency, maxRepairConcurrency = 16, 128
)

// Repair makes this replica a holder of those keys that are saved: it compares an
// unverified copy with a holder's, fetches one that is missing or has other
// content, and reports them. A file that fails does not stop the others.
func (r Repairer) Repair(ctx context.Context, keys []uint32, throttle storage.Throttle) error {
	return r.repair(ctx, keys, false, throttle)
}

// RepairCorrupt is Repair for a copy whose content is corrupt, which it always fetches.
func (r Repairer) RepairCorrupt(ctx context.Context, key uint32, throttle storage.Throttle) error {
	return r.repair(ctx, []uint32{key}, true, throttle)
}

func (r Repairer) repair(ctx context.Context, keys []uint32, isCorrupt bool, throttle storage.Throttle) error {
	r.WaitUntilLoaded(ctx) // Without the states, every copy is compared with a holder's.
	keys, err := r.reportEncodedKeys(ctx, keys, isCorrupt)
	if err != nil || len(keys) == 0 {
		return err
	}
	defer r.Store().TrackIncomingKeys(keys...)() // This precedes the lookup.
	files := make([]uint64, len(keys))
	for index, key := range keys {
		files[index] = r.PackFile(key)
	}
	records, err := r.service.session.LookupFiles(ctx, files)
	if err != nil {
		return err
	}
	r.ApplyRecords(ctx, keys, records)

	var group errgroup.Group
	group.SetLimit(r.getRepairConcurrency())
	var mutex sync.Mutex
	var held, failed []uint32
	memory := semaphore.NewWeighted(storage.MaxAppendSize)
	for index, record := range records {
		key := keys[index]
		if record.State != protocol.FileState_FILE_STATE_SAVED {
			continue
		}
		group.Go(func() error {
			err := r.repairFile(ctx, key, record, isCorrupt, throttle, memory)
			if errors.Is(err, errStoredMeanwhile) {
				err = r.repairFile(ctx, key, record, isCorrupt, throttle, memory)
			}
			if err != nil {
				if errors.Is(err, storage.ErrDeleted) || r.isDeletedNow(ctx, key) {
					return nil
				}
				mutex.Lock()
				defer mutex.Unlock()
				failed = append(failed, key)
				return fmt.Errorf("repair key %d of volume %d: %w", key, r.VolumeID(), err)
			}
			r.MarkVerified(key)
			mutex.Lock()
			defer mutex.Unlock()
			held = append(held, key)
			return nil
		})
	}
	err = group.Wait()
	r.RecordRepair(keys, failed)
	return errors.Join(err, r.FinishRepair(ctx, held))
}

// getRepairConcurrency expects files like those that the replica has. Latency limits the repair of small ones.
func (r Repairer) getRepairConcurrency() int {
	stats := r.Store().GetStats()
	fileCount := storage.MaxAppendSize * int64(stats.FileCount) / max(stats.SizeBytes-stats.GarbageBytes, 1)
	return int(min(max(fileCount, minRepairConcurrency), maxRepairConcurrency))
}

// isDeletedNow asks the metadata tier, because a holder may learn of a delete before this server.
func (r Repairer) isDeletedNow(ctx context.Context, key uint32) bool {
	if !r.IsDeleted(key) && ctx.Err() == nil {
		_, _ = r.LookupFile(ctx, key) // A failure leaves the file not known to be deleted.
	}
	return r.IsDeleted(key)
}

// repairFile returns nil once the local copy is durable and has the committed content.
// memory bounds the bytes that concurrent copies buffer, and so what they add to one sync.
func (r Repairer) repairFile(
	ctx context.Context, key uint32, record *protocol.FileRecord, isCorrupt bool, throttle storage.Throttle, memory *semaphore.Weighted,
) error {
	local, localErr := r.Store().Stat(key)
	source := r.OpenByDigest(key, local)
	isWinner := localErr == nil && r.IsVerified(key, local.Digest)
	if !isWinner {
		access := read.AccessInfo
		if localErr != nil {
			access = read.AccessForRepair
		} else if err := r.CheckReplaceable(key, local.Digest); err != nil && !isCorrupt {
			return err
		}
		var err error
		if source, err = r.OpenRemote(ctx, key, record, access); err != nil {
			if localErr == nil && !isCorrupt && r.isLastSavedCopy(ctx, key, record, local.Digest) {
				return nil
			}
			if source = r.OpenCommittedOffer(ctx, key, throttle); source == nil {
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
		if err := r.fetchAbsentFile(ctx, source, throttle); !errors.Is(err, storage.ErrConflict) {
			return err
		}
	}
	replacement := retention.Replacement{HasSavedContent: isWinner}
	if !isWinner {
		var err error
		if replacement, err = r.prepareReplacement(ctx, source, throttle); err != nil {
			return err
		}
	}
	if !retention.CanErase(retention.Evidence{Keys: []uint32{key}, Replacement: replacement}) {
		return retention.ErrRefused
	}
	return r.copyFile(ctx, source, storage.Replace, throttle)
}

// prepareReplacement pins the digest of source and keeps the local copy outside the store, unless
// that has the same content: an upload or another repair may have stored it since the first comparison.
func (r Repairer) prepareReplacement(ctx context.Context, source *read.File, throttle storage.Throttle) (replacement retention.Replacement, err error) {
	saved, err := source.Identify(ctx, throttle)
	if err != nil {
		return replacement, err
	}
	local, localErr := copies.Identify(r.DigestScheme(), r.Store(), source.Key())
	if localErr == nil && bytes.Equal(local, saved) {
		return retention.Replacement{HasSavedContent: true}, nil
	}
	if err := r.PinDigest(ctx, source.Key(), saved); err != nil {
		return replacement, err
	}
	// An unscanned range outlasts the replacement, and a verified copy has the content that replaces it.
	if errors.Is(localErr, storage.ErrUnscanned) || errors.Is(localErr, storage.ErrUnreadable) && r.WasVerified(source.Key()) {
		return retention.Replacement{IsPinned: true, IsPreserved: true}, nil
	}
	if err := r.service.manager.QuarantineCopy(r.Disk(), r.Store(), r.DigestScheme(), source.Key()); err != nil {
		return replacement, fmt.Errorf("keep the copy that has other content: %w", err)
	}
	return retention.Replacement{IsPinned: true, IsPreserved: true}, nil
}

func (r Repairer) copyFile(ctx context.Context, source *read.File, mode storage.Mode, throttle storage.Throttle) error {
	writer := r.Store().NewSizedWriter(source.Info.Size)
	defer writer.Close()
	// The throttle directly precedes the disk's work, which for a buffered file is all in Commit.
	writeThrottle, isBuffered := throttle, source.Info.Size <= storage.MaxAppendSize
	if isBuffered {
		writeThrottle = nil
	}
	if err := source.WriteThrottled(ctx, writer, writeThrottle); err != nil {
		writer.Abort()
		return err
	}
	if isBuffered && throttle != nil {
		if err := throttle(ctx, int(source.Info.Size)); err != nil {
			return err
		}
	}
	upload := storage.Upload{
		Key: source.Key(), Attributes: source.Info.Attributes, Mode: mode, Digest: source.Info.Digest, ExpectedChecksum: &source.Info.Checksum,
	}
	if _, err := writer.Commit(upload); err != nil {
		return err
	}
	r.service.metrics.repairedFiles.Inc()
	r.service.metrics.repairedBytes.Add(float64(source.Info.Size))
	return nil
}

// isLastSavedCopy reports whether the local copy, which has digest, is known to be saved, and no replica can identify other
// content. A recovery makes no holder of an absent replica, which would otherwise wait for holders whose records are corrupt.
func (r Repairer) isLastSavedCopy(ctx context.Context, key uint32, record *protocol.FileRecord, digest storage.Digest) bool {
	volume := r.Volume()
	if !volume.IsRebuilt() || slices.ContainsFunc(record.Holders, r.IsMember) || r.GetPinned(key) != nil || slices.Contains(volume.DisputedKeys, key) {
		return false
	}
	return r.Disk().IsSavedContent(r.Store(), key, digest) && bytes.HasPrefix(r.FindAgreedContent(ctx, key, volume.Replicas, 1), digest[:])
}

// hasContentOf reports whether the local copy, which has the digest of source, is intact and has its content.
func (r Repairer) hasContentOf(ctx context.Context, source *read.File, throttle storage.Throttle) (bool, error) {
	if !r.DigestScheme().IsWeak() {
		return true, nil
	}
	sum, err := source.ComputeSum(ctx, throttle)
	return err == nil && r.CompareCopy(source.Key(), sum) == nil, err
}

// pinReplacedCopy follows a comparison in which the local copy had the content of source. If its key
// has a quarantined copy, only a pin lets the next process serve it without another replica.
func (r Repairer) pinReplacedCopy(ctx context.Context, source *read.File, throttle storage.Throttle) error {
	if !r.MayHaveReplacedCopy(source.Key()) || r.GetPinned(source.Key()) != nil {
		return nil
	}
	saved, err := source.Identify(ctx, throttle)
	if err != nil {
		return err
	}
	return r.PinDigest(ctx, source.Key(), saved)
}
