package read

import (
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// Open opens a file if it is saved and not deleted at some instant during the
// call. Otherwise it fails with NotFound, or with Unavailable if it cannot know.
func (r Reader) Open(ctx context.Context, key uint32) (*File, error) {
	return r.OpenAfter(ctx, key, nil)
}

// OpenAfter is Open for a call that began before barrier, so that several files can share one. With nil, it waits for its own.
func (r Reader) OpenAfter(ctx context.Context, key uint32, barrier *metaclient.Barrier) (*File, error) {
	if r.IsDeleted(key) { // Reads of a deleted file do not keep it open.
		if barrier == nil { // A recovery that this server has not yet seen may have voided the tombstone.
			if _, _, err := r.waitForBarrierOrPeers(ctx, key, time.Now().Add(metaclient.RequestTimeout)); err != nil {
				return nil, err
			}
		}
		return nil, replica.NewNotFoundError(protocol.FileState_FILE_STATE_DELETED)
	}
	if err := r.CheckUndropped(ctx); err != nil {
		return nil, err
	}
	r.AddOpenCount(key, 1)
	file, err := r.openVerified(ctx, key, barrier)
	if err != nil {
		r.AddOpenCount(key, -1)
		return nil, err
	}
	if file.isCounted = true; !file.isLocal() && file.encoded == nil && int64(len(file.fetched)) < file.Info.Size {
		file.startLeaseRenewals()
	}
	return file, nil
}

func (r Reader) openVerified(ctx context.Context, key uint32, barrier *metaclient.Barrier) (*File, error) {
	mayCollide := r.MayHaveCollidingCopy(key)
	file, err := r.openOnce(ctx, key, barrier)
	if err != nil || !mayCollide || !file.isLocal() {
		return file, err
	}
	// Repair may have replaced the copy between its opening and its verification.
	file.Close()
	return r.openOnce(ctx, key, barrier)
}

func (r Reader) openOnce(ctx context.Context, key uint32, barrier *metaclient.Barrier) (_ *File, err error) {
	if r.IsDeleted(key) {
		return nil, replica.NewNotFoundError(protocol.FileState_FILE_STATE_DELETED)
	}
	deadline := time.Now().Add(metaclient.RequestTimeout)
	loading := r.StartLoading()
	if barrier == nil {
		if r.service.session.IsBarrierDelayed() {
			r.startPrefetch(key)
		}
		var reported *protocol.FileRecord
		if barrier, reported, err = r.waitForBarrierOrPeers(ctx, key, deadline); err != nil {
			return nil, err
		} else if reported != nil {
			return r.openReported(ctx, key, reported)
		}
	}
	if loading != nil {
		loadCtx, cancel := context.WithDeadline(ctx, deadline)
		r.WaitUntilLoaded(loadCtx) // If this fails, the lookup decides.
		cancel()
	}
	if err := r.WaitUntilConfirmed(ctx, deadline); err != nil {
		return nil, err
	}
	if r.IsDisputed(key) {
		if _, err := r.LookupSaved(ctx, key); err != nil {
			return nil, err
		}
	}
	file := &File{replica: r, key: key}
	hasPendingDelete := barrier.HasPendingDelete(r.PackFile(key))
	if !hasPendingDelete && file.openCached() {
		return file, nil
	}
	// The read follows the barrier, so that its bytes are still in the processor's cache when they are verified and sent.
	isLocal, localErr := file.openHedged(ctx)
	if !isLocal {
		if localErr != nil {
			return nil, file.explainMissingCopies(ctx, localErr)
		}
		return file, nil
	}
	if localErr != nil || hasPendingDelete || !r.IsLive(key, file.Info.Digest) {
		if err := file.resolve(ctx, deadline, localErr); err != nil {
			file.Close()
			return nil, err
		}
	}
	return file, nil
}

// resolve asks the metadata tier whether the file is saved, and a holder what its content is.
func (f *File) resolve(ctx context.Context, deadline time.Time, localErr error) error {
	r := f.replica
	if r.IsDeleted(f.key) {
		return replica.NewNotFoundError(protocol.FileState_FILE_STATE_DELETED)
	}
	lookupCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	hadExpired := lookupCtx.Err() != nil
	record, err := r.LookupSaved(lookupCtx, f.key)
	if err != nil && hadExpired && rpc.CodeOf(localErr) == rpc.Unavailable && rpc.CodeOf(err) == rpc.Unavailable {
		return localErr // The read of the shards took until the deadline, so the metadata nodes are not the cause.
	} else if err != nil {
		return err
	}
	if errors.Is(localErr, storage.ErrNotFound) {
		// The upload may have finished since the first attempt.
		var isLocal bool
		if isLocal, localErr = f.openHedged(ctx); !isLocal {
			return localErr
		}
	}
	if f.encoded != nil && r.VerifyCopy(lookupCtx, f.key, f.Info.Digest) {
		return nil
	}
	if f.local != nil {
		if r.IsVerified(f.key, f.Info.Digest) {
			return nil
		} else if err := r.CheckReplaceable(f.key, f.Info.Digest); err != nil {
			return err
		}
	}
	access := AccessInfo
	if f.local == nil {
		access = AccessContent
	}
	remote, err := r.OpenRemote(ctx, f.key, record, access)
	if err != nil && errors.Is(localErr, storage.ErrNotFound) {
		if f.local = r.openJournaledCopy(ctx, f.key); f.local != nil {
			f.Info = f.local.Info()
			return nil
		}
	}
	if err != nil {
		return f.explainMissingCopies(ctx, err)
	}
	if f.local != nil && f.Info.Digest == remote.Info.Digest && !r.DigestScheme().IsWeak() {
		r.MarkSaved(f.key, false)
		return nil
	}
	f.closeLocal()
	*f = *remote
	r.service.metrics.remoteReads.Inc()
	r.RequestRepair(f.key, localErr)
	return nil
}
