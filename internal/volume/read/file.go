package read

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/readcache"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// File is a saved file that is open for reading. It reads the read cache or the local copy, and
// other replicas' if that is missing, turns out to be corrupt, or is on a slow disk.
// It is not safe for concurrent use.
type File struct {
	Info storage.FileInfo
	// BufferSize, unless it is 0, bounds the content that the next read holds in memory.
	BufferSize int64

	replica Reader
	key     uint32
	// reported, unless nil, is what the replicas have reported in place of a lookup.
	reported *protocol.FileRecord
	local    *storage.Reader // nil if there is no usable local copy, or while cached suffices.
	// encoded is set instead of local at an index replica.
	encoded *stripeclient.File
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

// Key returns the key of the file in its volume.
func (f *File) Key() uint32 { return f.key }

// Next returns a verified, non-empty prefix of the range, which must be
// non-empty and inside the file. The bytes are valid until the next call or Close.
func (f *File) Next(ctx context.Context, offset, length int64) ([]byte, error) {
	if start, end, found := f.findCached(offset, length); found {
		return f.cached.Content[start:end], nil
	}
	return f.readUncached(ctx, offset, length)
}

func (f *File) readUncached(ctx context.Context, offset, length int64) ([]byte, error) {
	if f.encoded != nil {
		if content := f.readEncoded(ctx, offset, length); content != nil {
			return content, nil
		}
	} else if f.isLocal() {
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
		return replica.NewNotFoundError(protocol.FileState_FILE_STATE_DELETED)
	}
	if _, lookupErr := f.replica.LookupSaved(ctx, f.key); rpc.CodeOf(lookupErr) == rpc.NotFound {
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
		f.replica.AddOpenCount(f.key, -1)
	}
}

func (f *File) closeLocal() {
	if f.encoded != nil {
		f.encoded.Close()
		f.encoded = nil
	}
	f.cached.Release()
	f.cached = nil
	if f.local != nil {
		f.local.Close()
		f.local = nil
	}
}

// WriteThrottled writes the whole file to writer. Unless throttle is nil, it precedes each write.
func (f *File) WriteThrottled(ctx context.Context, writer io.Writer, throttle storage.Throttle) error {
	writer = throttledWriter{ctx, writer, throttle}
	if f.isBackground && !f.isLocal() {
		return f.writePipelined(ctx, writer)
	}
	return f.WriteRange(ctx, writer, 0, f.Info.Size)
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

// leaseRenewalInterval is a quarter of the lease of replica.Replica.ExtendLease.
const leaseRenewalInterval = time.Second

// startLeaseRenewals keeps the file open at the other replicas until Close, if Open returned it.
func (f *File) startLeaseRenewals() {
	if !f.isCounted || f.stopRenewals != nil {
		return
	}
	r := f.replica
	request := &protocol.ReadCopyRequest{Volume: r.VolumeID(), Key: f.key, Digest: slices.Clone(f.Info.Digest[:])}
	ctx, cancel := context.WithCancel(r.service.ctx)
	f.stopRenewals = cancel
	r.service.workers.Go(func() {
		for async.Sleep(ctx, leaseRenewalInterval) {
			for _, address := range r.ListAddresses()[1:] {
				protocol.ReadCopy.Send(r.service.config.Peers.Client(address), request)
			}
		}
	})
}
