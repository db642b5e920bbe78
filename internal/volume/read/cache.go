package read

import "github.com/mosaic-lens/smalti/internal/disk/readcache"

func (f *File) getCacheKey(index uint32) readcache.Key {
	return readcache.Key{Volume: f.replica.VolumeID(), File: f.key, Block: index}
}

// openCached opens the file without the disk, if its first block is cached and may be served.
func (f *File) openCached() bool {
	block := f.replica.service.cache.Get(f.getCacheKey(0))
	// The download of a longer file needs a lease on the stripe.
	if block == nil || !f.replica.IsLive(f.key, block.Info.Digest) || f.replica.IsIndex() && block.Info.Size > readcache.BlockSize {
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
	if !f.isLocal() && f.encoded == nil {
		return 0, 0, false
	}
	if f.cached != nil && f.cachedIndex == index {
		return start, end, true
	}
	block := f.replica.service.cache.Get(f.getCacheKey(index))
	if block == nil || block.Info.Digest != f.Info.Digest {
		block.Release()
		return 0, 0, false
	}
	f.setCached(block, index)
	return start, end, true
}

func (f *File) setCached(block *readcache.Block, index uint32) {
	f.cached.Release()
	f.cached, f.cachedIndex = block, index
}
