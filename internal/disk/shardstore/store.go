// Package shardstore keeps the shards of one disk, each in an immutable file:
//
//	blocks, descriptor, length of the descriptor (4), CRC-32C of the shard's id, its block count and the descriptor (4)
//
// The descriptor is the caller's. A file gets its final name only once it is complete and durable.
// The store never removes such a file by itself, whatever its state.
package shardstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

const (
	shardSuffix  = ".shard"
	footerLength = 8
	// MaxDescriptorLength is enough for the manifest of a volume that uses every key.
	MaxDescriptorLength = 128 << 20
)

// ErrCorrupt means that the descriptor of a shard does not match its checksum.
var ErrCorrupt = errors.New("shard file is corrupt")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Store is the shards in a directory that the caller has locked. It is safe for concurrent use.
type Store struct {
	// DisposeFile closes the last handle of a removed shard. It may be replaced before any other use of the store.
	DisposeFile func(vfs.File)

	system    vfs.FS
	directory string
	// origins maps the shard.ID of each file that was listed or committed to its Origin.
	origins sync.Map
}

// Open returns the store of directory, and removes the files of writers that never committed.
func Open(system vfs.FS, directory string) (*Store, error) {
	names, err := system.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if strings.HasSuffix(name, shardSuffix+vfs.TemporarySuffix) {
			if err := system.Remove(filepath.Join(directory, name)); err != nil {
				return nil, err
			}
		}
	}
	return New(system, directory), nil
}

// New returns the store of directory, and changes nothing there. Another store may be writing to it.
func New(system vfs.FS, directory string) *Store {
	return &Store{DisposeFile: func(file vfs.File) { _ = file.Close() }, system: system, directory: directory}
}

// ListShardFiles is ListShards without a sync, so a listed shard may not be durable yet.
func (s *Store) ListShardFiles() (ids []shard.ID, err error) {
	names, err := s.system.ReadDir(s.directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if id, origin, isValid := parseName(name); isValid {
			s.origins.Store(id, origin)
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// ListShards returns the committed shards, intact or not.
func (s *Store) ListShards() ([]shard.ID, error) {
	ids, err := s.ListShardFiles()
	if len(ids) == 0 {
		return nil, err
	}
	// A writer, or an earlier process, may have renamed a listed file without syncing the directory yet.
	if err := s.system.SyncDir(s.directory); err != nil {
		return nil, err
	}
	return ids, nil
}

// ReadBlocks fills blocks from a shard, starting at the block firstIndex. It does not verify them.
func (s *Store) ReadBlocks(id shard.ID, firstIndex int64, blocks []byte) error {
	return s.useFile(id, func(file vfs.File) error {
		_, err := file.ReadAt(blocks, firstIndex*shard.BlockSize)
		return err
	})
}

// ReadUncachedBlock is ReadBlocks for one block. It bypasses the page cache, in which a bad sector also fails its neighbors.
func (s *Store) ReadUncachedBlock(id shard.ID, blockIndex int64, block []byte) error {
	return s.useFileWithFlags(id, vfs.Direct, func(file vfs.File) error {
		aligned := vfs.AllocateAligned(shard.BlockSize)
		_, err := file.ReadAt(aligned, blockIndex*shard.BlockSize)
		copy(block, aligned)
		return err
	})
}

// PrefetchBlocks starts the device reads of blocks. With evictsCache, as for a verifier or a scrub, it first drops the cached pages.
func (s *Store) PrefetchBlocks(id shard.ID, firstIndex, blockCount int64, evictsCache bool) error {
	return s.useFile(id, func(file vfs.File) error {
		if evictsCache {
			// The kernel keeps a large folio that a range covers only in part, so all of the file is evicted.
			if err := file.EvictCache(0, 0); err != nil {
				return err
			}
		}
		return file.Prefetch(firstIndex*shard.BlockSize, blockCount*shard.BlockSize)
	})
}

// GetSize returns the length of a shard's file.
func (s *Store) GetSize(id shard.ID) (size int64, err error) {
	err = s.useFile(id, func(file vfs.File) (err error) {
		size, err = file.Size()
		return err
	})
	return size, err
}

// ReadDescriptor returns the descriptor of a shard, and the number of its blocks.
func (s *Store) ReadDescriptor(id shard.ID) (descriptor []byte, blockCount int64, err error) {
	err = s.useFile(id, func(file vfs.File) error {
		size, err := file.Size()
		if err != nil {
			return err
		}
		errFooter := fmt.Errorf("%w: shard %s in %s has no valid footer at its size of %d bytes", ErrCorrupt, id, s.directory, size)
		if size < footerLength {
			return errFooter
		}
		var footer [footerLength]byte
		if _, err := file.ReadAt(footer[:], size-footerLength); err != nil {
			return err
		}
		length := int64(binary.LittleEndian.Uint32(footer[:]))
		offset := size - footerLength - length
		if length > MaxDescriptorLength || offset < 0 || offset%shard.BlockSize != 0 {
			return errFooter
		}
		descriptor, blockCount = make([]byte, length), offset/shard.BlockSize
		if _, err := file.ReadAt(descriptor, offset); err != nil {
			return err
		}
		if footer != encodeFooter(id, blockCount, descriptor) {
			return errFooter
		}
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	return descriptor, blockCount, nil
}

// RemoveShard durably removes a shard, if it exists.
func (s *Store) RemoveShard(id shard.ID) error {
	path, err := s.findPath(id)
	if errors.Is(err, fs.ErrNotExist) {
		return s.system.SyncDir(s.directory)
	} else if err != nil {
		return err
	}
	if file, err := s.system.OpenFile(path, 0); err == nil { // Otherwise the removal frees the blocks.
		defer s.DisposeFile(file)
	}
	if err := s.system.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.origins.Delete(id)
	return s.system.SyncDir(s.directory)
}

func (s *Store) useFile(id shard.ID, use func(vfs.File) error) error {
	return s.useFileWithFlags(id, vfs.NoReadahead, use)
}

func (s *Store) useFileWithFlags(id shard.ID, flags int, use func(vfs.File) error) error {
	path, err := s.findPath(id)
	if err != nil {
		return err
	}
	file, err := s.system.OpenFile(path, flags)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

func encodeFooter(id shard.ID, blockCount int64, descriptor []byte) (footer [footerLength]byte) {
	checksum := crc32.Checksum(fmt.Appendf(nil, "%s %d ", id, blockCount), castagnoli)
	binary.LittleEndian.PutUint32(footer[:], uint32(len(descriptor)))
	binary.LittleEndian.PutUint32(footer[4:], crc32.Update(checksum, castagnoli, descriptor))
	return footer
}
