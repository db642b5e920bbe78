// Package readcache keeps verified copies of the blocks that are read most often,
// so that a read of one needs no disk read, no checksum and, over plain TCP, no copy.
//
// The page cache cannot serve that purpose: the kernel may replace a verified page with
// a corrupt one from the disk, and a punched hole zeroes pages that a socket still holds.
//
// A file's content never changes, so nothing is invalidated. The caller checks on
// every read that the file is not deleted. journal/read-path.md has the figures.
package readcache

import (
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const (
	// BlockSize is the length of every block but the last of a file.
	BlockSize = 1 << 20

	// blockOverhead is charged for each block, and bounds the heap that tiny files take.
	blockOverhead = 512
	slabSize      = 4<<20 + 32<<10
	// minSlabAge bounds the work of refilling when more blocks are popular than fit.
	minSlabAge = 10 * time.Second
	// maxSlabAge returns the memory of an idle server, and ends the copies of deleted files.
	maxSlabAge = time.Minute
)

// Key identifies a block.
type Key struct{ Volume, File, Block uint32 }

// Block is the content of a file from a multiple of BlockSize.
type Block struct {
	Info storage.FileInfo
	// Content is read-only, and valid until Release.
	Content []byte

	slab   *slab
	offset int // In the slab.
}

// MappedWriter is a writer that can send from a file instead of copying.
type MappedWriter interface {
	// WriteMapped is like Write. source has the same bytes at offset, and they never change.
	WriteMapped(content []byte, source *os.File, offset int64) (int, error)
}

// WriteRange writes Content[start:end] to writer.
func (b *Block) WriteRange(writer io.Writer, start, end int) (int, error) {
	if mapped, isMapped := writer.(MappedWriter); isMapped && b.slab.file != nil {
		return mapped.WriteMapped(b.Content[start:end], b.slab.file, int64(b.offset+start))
	}
	return writer.Write(b.Content[start:end])
}

// Release ends the use of a block, which may be nil.
func (b *Block) Release() {
	if b != nil {
		b.slab.release()
	}
}

// Cache appends blocks to slabs, and evicts whole slabs, oldest first. It is safe for concurrent use.
type Cache struct {
	maxSlabCount int32
	// slabCount includes the evicted slabs that are still in use.
	slabCount  atomic.Int32
	popularity popularity

	mutex  sync.RWMutex
	blocks map[Key]*Block // The value is nil while the block is being filled.
	slabs  []*slab        // Oldest first.
}

// New returns a cache that uses at most capacityBytes, and no memory while it is empty.
func New(capacityBytes int64) *Cache {
	return &Cache{maxSlabCount: int32(min(capacityBytes/slabSize, 1<<20))}
}

// GetUsedBytes returns the memory of the slabs.
func (c *Cache) GetUsedBytes() int64 { return int64(c.slabCount.Load()) * slabSize }

// Get returns a block that the caller releases, or nil.
func (c *Cache) Get(key Key) *Block {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	block := c.blocks[key]
	if block != nil {
		block.slab.retain()
	}
	return block
}

// RecordMiss counts readLength bytes that are about to be read from a block that Get did not
// find. If that makes the block popular, it fills the block from source, which must return only
// verified bytes of the file, and returns it as Get does. Otherwise, and on any error, it returns nil.
func (c *Cache) RecordMiss(key Key, readLength int, info *storage.FileInfo, source io.ReaderAt) *Block {
	start := int64(key.Block) * BlockSize
	length := int(min(info.Size-start, BlockSize))
	if c.maxSlabCount == 0 || !c.popularity.recordRead(key, readLength, length) {
		return nil
	}
	block := c.allocateBlock(key, length, info)
	if block == nil {
		return nil
	}
	_, err := source.ReadAt(block.Content, start)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case block.slab.isEvicted:
	case err != nil:
		delete(c.blocks, key)
	default:
		c.blocks[key] = block
	}
	if err != nil {
		block.Release()
		return nil
	}
	return block
}

// allocateBlock returns nil if the block exists or there is no space.
func (c *Cache) allocateBlock(key Key, length int, info *storage.FileInfo) *Block {
	chargedBytes := length + blockOverhead + len(info.Name) + len(info.ContentType)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, found := c.blocks[key]; found {
		return nil
	}
	if hasSpace := len(c.slabs) > 0 && c.slabs[len(c.slabs)-1].usedBytes+chargedBytes <= slabSize; !hasSpace && !c.addSlabLocked() {
		return nil
	}
	last := c.slabs[len(c.slabs)-1]
	block := &Block{Info: *info, Content: last.memory[last.usedBytes:][:length:length], slab: last, offset: last.usedBytes}
	last.usedBytes += chargedBytes
	last.keys = append(last.keys, key)
	last.retain()
	if c.blocks == nil {
		c.blocks = map[Key]*Block{}
	}
	c.blocks[key] = nil
	return block
}

func (c *Cache) addSlabLocked() bool {
	if c.slabCount.Load() >= c.maxSlabCount && len(c.slabs) > 0 && time.Since(c.slabs[0].createdAt) >= minSlabAge {
		c.evictOldestLocked()
	}
	if c.slabCount.Load() >= c.maxSlabCount {
		return false
	}
	added, err := newSlab(&c.slabCount)
	if err != nil {
		return false // The process is out of memory or descriptors, and reads go to the disk.
	}
	added.expiry = time.AfterFunc(maxSlabAge, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for !added.isEvicted {
			c.evictOldestLocked()
		}
	})
	c.slabs = append(c.slabs, added)
	return true
}

func (c *Cache) evictOldestLocked() {
	oldest := c.slabs[0]
	for _, key := range oldest.keys {
		// After a failed fill, a later slab may have the key.
		if block := c.blocks[key]; block == nil || block.slab == oldest {
			delete(c.blocks, key)
		}
	}
	if c.slabs = c.slabs[1:]; len(c.slabs) == 0 {
		c.slabs, c.blocks = nil, nil
	}
	oldest.isEvicted, oldest.keys = true, nil
	oldest.expiry.Stop()
	oldest.release()
}

// Clear evicts every block.
func (c *Cache) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.slabs) > 0 {
		c.evictOldestLocked()
	}
}
