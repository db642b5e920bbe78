package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/readcache"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// File is a saved file that is open for reading. It reads the read cache or the local copy, and
// other replicas' if that is missing, turns out to be corrupt, or is on a slow disk.
// It is not safe for concurrent use.
type File struct {
	Info storage.FileInfo
	// BufferSize, unless it is 0, bounds the content that the next read holds in memory.
	BufferSize int64

	replica *Replica
	key     uint32
	local   *storage.Reader // nil if there is no usable local copy, or while cached suffices.
	// cached is the last block that was found in the read cache, or nil.
	cached      *readcache.Block
	cachedIndex uint32
	// fetched is the last range that another replica sent.
	fetched       []byte
	fetchedOffset int64
	recycler      *rpc.Recycler // Of fetched; nil before the first fetch.
	isBackground  bool
	// isCounted is set while the file has one of openFile.openCount.
	isCounted    bool
	stopRenewals context.CancelFunc
}

// Open opens a file if it is saved and not deleted at some instant during the
// call. Otherwise it fails with NotFound, or with Unavailable if it cannot know.
func (r *Replica) Open(ctx context.Context, key uint32) (*File, error) {
	return r.OpenAfter(ctx, key, nil)
}

// OpenAfter is Open for a call that began before barrier, so that several files can share one. With nil, it waits for its own.
func (r *Replica) OpenAfter(ctx context.Context, key uint32, barrier *metaclient.Barrier) (*File, error) {
	if r.IsDeleted(key) { // Reads of a deleted file do not keep it open.
		if barrier == nil { // A recovery that this server has not yet seen may have voided the tombstone.
			if _, err := r.manager.session.WaitForBarrier(ctx, time.Now().Add(metaclient.RequestTimeout)); err != nil {
				return nil, err
			}
		}
		return nil, newNotFoundError(protocol.FileState_FILE_STATE_DELETED)
	}
	if err := r.checkAnonymousDrop(); err != nil {
		return nil, err
	}
	r.addOpenCount(key, 1)
	file, err := r.openVerified(ctx, key, barrier)
	if err != nil {
		r.addOpenCount(key, -1)
		return nil, err
	}
	if file.isCounted = true; !file.isLocal() && int64(len(file.fetched)) < file.Info.Size {
		file.startLeaseRenewals()
	}
	return file, nil
}

func (r *Replica) openVerified(ctx context.Context, key uint32, barrier *metaclient.Barrier) (*File, error) {
	mayCollide := r.mayHaveCollidingCopy(key)
	file, err := r.openOnce(ctx, key, barrier)
	if err != nil || !mayCollide || !file.isLocal() {
		return file, err
	}
	// Repair may have replaced the copy between its opening and its verification.
	file.Close()
	return r.openOnce(ctx, key, barrier)
}

func (r *Replica) openOnce(ctx context.Context, key uint32, barrier *metaclient.Barrier) (_ *File, err error) {
	if r.IsDeleted(key) {
		return nil, newNotFoundError(protocol.FileState_FILE_STATE_DELETED)
	}
	deadline := time.Now().Add(metaclient.RequestTimeout)
	loading := r.startLoading()
	if barrier == nil {
		if barrier, err = r.manager.session.WaitForBarrier(ctx, deadline); err != nil {
			return nil, err
		}
	}
	if loading != nil {
		loadCtx, cancel := context.WithDeadline(ctx, deadline)
		r.waitUntilLoaded(loadCtx) // If this fails, the lookup decides.
		cancel()
	}
	if err := r.WaitUntilConfirmed(ctx, deadline); err != nil {
		return nil, err
	}
	if r.isDisputed(key) {
		if _, err := r.lookupSaved(ctx, key); err != nil {
			return nil, err
		}
	}
	file := &File{replica: r, key: key}
	hasPendingDelete := barrier.HasPendingDelete(r.packFile(key))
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
	if localErr != nil || hasPendingDelete || !r.isLive(key, file.Info.Digest) {
		if err := file.resolve(ctx, deadline, localErr); err != nil {
			file.Close()
			return nil, err
		}
	}
	return file, nil
}

// isLive reports whether a local copy may be served, given a barrier with no pending delete for it.
func (r *Replica) isLive(key uint32, digest storage.Digest) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.isVerifiedLocked(key, digest) && !r.deleted.Contains(key) && !r.isClosed.Load()
}

func newNotFoundError(state protocol.FileState) error {
	if state == protocol.FileState_FILE_STATE_DELETED {
		return rpc.Errorf(rpc.NotFound, rpc.DeletedMarker)
	}
	return rpc.Errorf(rpc.NotFound, "the file was never saved")
}

// resolve asks the metadata tier whether the file is saved, and a holder what its content is.
func (f *File) resolve(ctx context.Context, deadline time.Time, localErr error) error {
	r := f.replica
	if r.IsDeleted(f.key) {
		return newNotFoundError(protocol.FileState_FILE_STATE_DELETED)
	}
	lookupCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	record, err := r.lookupSaved(lookupCtx, f.key)
	if err != nil {
		return err
	}
	if errors.Is(localErr, storage.ErrNotFound) {
		// The upload may have finished since the first attempt.
		var isLocal bool
		if isLocal, localErr = f.openHedged(ctx); !isLocal {
			return localErr
		}
	}
	if f.local != nil {
		if r.isServedByMark(f.key, f.Info.Digest) || r.isVerified(f.key, f.Info.Digest) {
			return nil
		} else if err := r.checkReplaceable(f.key, f.Info.Digest); err != nil {
			return err
		}
	}
	access := accessInfo
	if f.local == nil {
		access = accessContent
	}
	remote, err := r.openRemote(ctx, f.key, record, access)
	if err != nil && errors.Is(localErr, storage.ErrNotFound) {
		if f.local = r.openJournaledCopy(ctx, f.key); f.local != nil {
			f.Info = f.local.Info()
			return nil
		}
	}
	if err != nil {
		return f.explainMissingCopies(ctx, err)
	}
	if f.local != nil && f.Info.Digest == remote.Info.Digest && !r.digestScheme.IsWeak() {
		r.MarkSaved(f.key, false)
		return nil
	}
	f.closeLocal()
	*f = *remote
	r.manager.metrics.remoteReads.Inc()
	r.startRepair(f.key, localErr)
	return nil
}

// Next returns a verified, non-empty prefix of the range, which must be
// non-empty and inside the file. The bytes are valid until the next call or Close.
func (f *File) Next(ctx context.Context, offset, length int64) ([]byte, error) {
	if start, end, found := f.findCached(offset, length); found {
		return f.cached.Content[start:end], nil
	}
	return f.readUncached(ctx, offset, length)
}

func (f *File) readUncached(ctx context.Context, offset, length int64) ([]byte, error) {
	if f.isLocal() {
		if content, err := f.readLocal(ctx, offset, length); content != nil || err != nil {
			return content, err
		}
	}
	if offset < f.fetchedOffset || offset >= f.fetchedOffset+int64(len(f.fetched)) {
		if err := f.fetch(ctx, offset, f.limitLength(length)); err != nil {
			if content := f.readLocalBlock(ctx, offset, length); len(content) > 0 {
				return content, nil
			}
			return nil, f.explainMissingCopies(ctx, err)
		}
	}
	content := f.fetched[offset-f.fetchedOffset:]
	return content[:min(int64(len(content)), length)], nil
}

func (f *File) limitLength(length int64) int64 { return min(length, cmp.Or(f.BufferSize, length)) }

// explainMissingCopies returns NotFound if the file is deleted, since its holders then drop their copies, and otherwise err.
func (f *File) explainMissingCopies(ctx context.Context, err error) error {
	if f.replica.IsDeleted(f.key) {
		return newNotFoundError(protocol.FileState_FILE_STATE_DELETED)
	}
	if _, lookupErr := f.replica.lookupSaved(ctx, f.key); rpc.CodeOf(lookupErr) == rpc.NotFound {
		return lookupErr
	}
	return err
}

// WriteRange writes a range, which must be inside the file, to writer.
func (f *File) WriteRange(ctx context.Context, writer io.Writer, offset, length int64) error {
	for end := offset + length; offset < end; {
		count, err := f.WritePrefix(ctx, writer, offset, end-offset)
		if err != nil {
			return err
		}
		offset += int64(count)
	}
	return nil
}

// WritePrefix writes to writer what Next would return.
func (f *File) WritePrefix(ctx context.Context, writer io.Writer, offset, length int64) (int, error) {
	if start, end, found := f.findCached(offset, f.limitLength(length)); found {
		return f.cached.WriteRange(writer, start, end)
	}
	content, err := f.readUncached(ctx, offset, length)
	if err != nil {
		return 0, err
	}
	return writer.Write(content)
}

// Close releases the copies.
func (f *File) Close() {
	f.closeLocal()
	if f.stopRenewals != nil {
		f.stopRenewals()
	}
	if f.isCounted {
		f.isCounted = false
		f.replica.addOpenCount(f.key, -1)
	}
}

func (f *File) closeLocal() {
	f.cached.Release()
	f.cached = nil
	if f.local != nil {
		f.local.Close()
		f.local = nil
	}
}
