package replica

import (
	"github.com/mosaic-lens/smalti/internal/readcache"
	"github.com/mosaic-lens/smalti/internal/storage"
)

func (f *File) getCacheKey(index uint32) readcache.Key {
	return readcache.Key{Volume: f.replica.volumeID, File: f.key, Block: index}
}

// openCached opens the file without the disk, if its first block is cached and may be served.
func (f *File) openCached() bool {
	block := f.replica.manager.config.ReadCache.Get(f.getCacheKey(0))
	if block == nil || !f.replica.isLive(f.key, block.Info.Digest) {
		block.Release()
		return false
	}
	f.Info, f.cached = block.Info, block
	return true
}

// findCached reports whether f.cached.Content[start:end] is a prefix of the range.
func (f *File) findCached(offset, length int64) (start, end int, found bool) {
	index, start := uint32(offset/readcache.BlockSize), int(offset%readcache.BlockSize)
	end = int(min(int64(start)+length, readcache.BlockSize))
	if f.cached == nil && f.local == nil {
		return 0, 0, false // The file is read from other replicas.
	}
	if f.cached != nil && f.cachedIndex == index {
		return start, end, true
	}
	block := f.loadBlock(index, end-start)
	if block != nil {
		f.cached.Release()
		f.cached, f.cachedIndex = block, index
	}
	return start, end, block != nil
}

// loadBlock returns a block that is cached or has become popular. Otherwise it leaves the local copy open, if that is usable.
func (f *File) loadBlock(index uint32, readLength int) *readcache.Block {
	cache, key := f.replica.manager.config.ReadCache, f.getCacheKey(index)
	block := cache.Get(key)
	if block != nil && block.Info.Digest == f.Info.Digest {
		return block
	}
	block.Release()
	if f.local == nil {
		var err error
		if f.local, err = f.replica.store.Open(f.key); err == nil && f.local.Info().Digest != f.Info.Digest {
			err = storage.ErrConflict
		}
		if err != nil {
			f.abandonLocal(err)
			return nil
		}
	}
	return cache.RecordMiss(key, min(readLength, storage.MaxReadLength), &f.Info, f.local)
}
