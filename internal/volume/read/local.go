package read

import (
	"bytes"
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/disk/readcache"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// isLocal reports whether the file is read from this server's disk and read cache.
func (f *File) isLocal() bool { return f.local != nil || f.cached != nil }

// openHedged opens the local copy, which is not verified. If the disk is too slow for that, it
// opens the saved file at another replica, and returns false.
func (f *File) openHedged(ctx context.Context) (isLocal bool, err error) {
	r, key := f.replica, f.key
	if r.IsScan {
		r.service.metrics.scanReads.Inc()
	} else {
		r.RecordRead()
	}
	if isEncoded, err := f.openEncoded(ctx); isEncoded {
		return true, err
	}
	local := new(localRead)
	isLocal, err = r.runHedged(ctx, hedgedRead{
		readLocal:    func() { local.reader, local.err = r.Store().Open(key) },
		discardLocal: local.release,
		readRemote: func(ctx context.Context) (err error) {
			record := f.reported
			if record == nil {
				if record, err = r.LookupSaved(ctx, key); err != nil {
					return err
				}
			}
			remote, err := r.OpenRemote(ctx, key, record, AccessContent)
			if err == nil {
				*f = *remote
			}
			return err
		},
	})
	if !isLocal {
		return false, err
	}
	if local.err == nil {
		f.local, f.Info = local.reader, local.reader.Info()
	}
	return true, local.err
}

// startPrefetch brings the start of the file of key into the page cache, so that its seek overlaps a delayed barrier.
func (r Reader) startPrefetch(key uint32) {
	block, disk := r.service.cache.Get(readcache.Key{Volume: r.VolumeID(), File: key}), r.Store().Disk()
	if block.Release(); block != nil || disk.Guard().IsSlow() {
		return
	}
	disk.Tasks().Begin()
	r.service.readers.Go(func() {
		defer disk.Tasks().End()
		if reader, err := r.Store().Open(key); err == nil { // The read reports an error.
			reader.Close()
		}
	})
}

// openJournaledCopy returns the verified copy of key that is only in a retained journal, or nil.
func (r Reader) openJournaledCopy(ctx context.Context, key uint32) *storage.Reader {
	reader := r.Store().OpenJournaledFile(key)
	if reader == nil {
		return nil
	}
	r.WaitUntilLoaded(ctx)
	// IsKeyFree is last: an upload or a repair may store other content under key, and then mark key as verified.
	if !r.IsVerified(key, reader.Info().Digest) || !r.Store().IsKeyFree(key) {
		reader.Close()
		return nil
	}
	return reader
}

// readLocal returns a prefix of the range from the local copy. If that is unusable or too
// slow, it returns no content, and this and later reads go to other replicas.
func (f *File) readLocal(ctx context.Context, offset, length int64) (content []byte, err error) {
	// The read owns the reader until it returns, which may be after f is closed.
	local, isLocal := &localRead{reader: f.local, maxLength: f.limitLength(length)}, true
	f.local = nil
	r, cacheKey, info := f.replica, f.getCacheKey(uint32(offset/readcache.BlockSize)), f.Info
	if local.reader != nil && local.reader.IsBuffered() {
		local.readRange(r, cacheKey, info, offset, length)
	} else {
		isLocal, err = r.runHedged(ctx, hedgedRead{
			readLocal:    func() { local.readRange(r, cacheKey, info, offset, length) },
			discardLocal: local.release,
			readRemote:   func(ctx context.Context) error { return f.fetch(ctx, offset, length) },
		})
	}
	if !isLocal {
		f.closeLocal()
		return nil, err
	}
	f.local = local.reader
	switch {
	case local.err != nil:
		f.closeLocal()
		r.service.metrics.remoteReads.Inc()
		r.RequestRepair(f.key, local.err)
		return nil, nil
	case local.block != nil:
		f.setCached(local.block, cacheKey.Block)
		return f.Next(ctx, offset, length)
	default:
		return local.content, nil
	}
}

// readLocalBlock returns a prefix of a range that no other replica has returned, or nil. A local copy
// that is corrupt elsewhere may have the only intact copy of this block.
func (f *File) readLocalBlock(ctx context.Context, offset, length int64) []byte {
	r, key, digest := f.replica, f.key, f.Info.Digest
	if ctx.Err() != nil || r.MayHaveCollidingCopy(key) {
		return nil
	}
	result := make(chan []byte, 1)
	r.Disk().Tasks().Go(func() {
		defer close(result)
		if reader, err := r.Store().Open(key); err == nil {
			defer reader.Close()
			if content, err := reader.NextBlock(offset, length); err == nil && reader.Info().Digest == digest {
				result <- bytes.Clone(content)
			}
		}
	})
	select {
	case content := <-result:
		return content
	case <-time.After(replica.DiskHedgeDelay):
		return nil
	}
}

// localRead is the state and the result of one read of the local disk.
type localRead struct {
	reader    *storage.Reader
	maxLength int64 // Of content.
	// block is set instead of content if the range has become popular enough for the read cache.
	block   *readcache.Block
	content []byte
	err     error
}

func (l *localRead) readRange(r Reader, cacheKey readcache.Key, info storage.FileInfo, offset, length int64) {
	if l.reader == nil { // The file was opened in the read cache.
		if l.reader, l.err = r.Store().Open(cacheKey.File); l.err == nil && l.reader.Info().Digest != info.Digest {
			l.err = storage.ErrConflict
		}
		if l.err != nil {
			return
		}
	}
	readLength := int(min(l.maxLength, readcache.BlockSize-offset%readcache.BlockSize, storage.MaxReadLength))
	if l.block = r.service.cache.RecordMiss(cacheKey, readLength, &info, l.reader); l.block == nil {
		l.reader.Prefetch(offset, length)
		l.content, l.err = l.reader.Next(offset, l.maxLength)
	}
}

func (l *localRead) release() {
	l.block.Release()
	if l.reader != nil {
		l.reader.Close()
	}
}
