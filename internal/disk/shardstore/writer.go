package shardstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

// Writer writes a shard. It is for one goroutine. After an error, every call but Close fails.
type Writer struct {
	store                    *Store
	id                       shard.ID
	origin                   Origin
	path                     string
	file                     vfs.File
	blockCount, writtenCount int64
	isRenamed                bool
	err                      error
}

// CreateShard allocates a shard of blockCount blocks. One that exists keeps its origin. It fails with fs.ErrExist
// while id has another Writer with that origin. The caller must call Close.
func (s *Store) CreateShard(id shard.ID, origin Origin, blockCount int64) (*Writer, error) {
	if existing, err := s.FindOrigin(id); err == nil {
		origin = existing
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	path := filepath.Join(s.directory, formatName(id, origin))
	file, err := s.system.OpenFile(path+vfs.TemporarySuffix, os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	writer := &Writer{store: s, id: id, origin: origin, path: path, file: file, blockCount: blockCount}
	if err := file.Allocate(0, blockCount*shard.BlockSize+footerLength); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return nil, errors.Join(err, writer.Close())
	}
	return writer, nil
}

// Write appends whole blocks, each of which must be valid at its position.
func (w *Writer) Write(blocks []byte) (int, error) {
	if w.err == nil {
		w.err = w.appendBlocks(blocks)
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(blocks), nil
}

func (w *Writer) appendBlocks(blocks []byte) error {
	count := len(blocks) / shard.BlockSize
	if len(blocks)%shard.BlockSize != 0 || w.writtenCount+int64(count) > w.blockCount {
		return fmt.Errorf("%d bytes at block %d are not whole blocks of the %d of shard %s", len(blocks), w.writtenCount, w.blockCount, w.id)
	}
	for index := range count {
		if blockIndex := w.writtenCount + int64(index); !w.id.IsBlockValid(blockIndex, shard.GetBlock(blocks, index)) {
			return fmt.Errorf("block %d of shard %s arrived corrupt", blockIndex, w.id)
		}
	}
	offset := w.writtenCount * shard.BlockSize
	if _, err := w.file.WriteAt(blocks, offset); err != nil {
		return err
	}
	w.writtenCount += int64(count)
	// Otherwise Commit would flush gigabytes at once, ahead of the syncs of uploads.
	return w.file.StartWriteback(offset, int64(len(blocks)))
}

// Commit makes the shard and its descriptor durable. It atomically replaces an earlier file of the shard, which is how one is repaired.
func (w *Writer) Commit(descriptor []byte) error {
	if w.err != nil {
		return w.err
	}
	// A sync that succeeds after a failed one proves nothing.
	w.err = fmt.Errorf("shard %s was already passed to Commit", w.id)
	if w.writtenCount != w.blockCount {
		return fmt.Errorf("shard %s has %d of its %d blocks", w.id, w.writtenCount, w.blockCount)
	}
	if len(descriptor) > MaxDescriptorLength {
		return fmt.Errorf("the descriptor of shard %s has %d bytes; the limit is %d", w.id, len(descriptor), MaxDescriptorLength)
	}
	footer := encodeFooter(w.id, w.blockCount, descriptor)
	if err := w.file.WriteVectorAt([][]byte{descriptor, footer[:]}, w.blockCount*shard.BlockSize); err != nil {
		return err
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	if err := w.store.system.Rename(w.path+vfs.TemporarySuffix, w.path); err != nil {
		return err
	}
	w.isRenamed = true
	w.store.origins.Store(w.id, w.origin)
	return w.store.system.SyncDir(w.store.directory)
}

// Close releases the file, and removes it unless Commit has given it its final name. It must be called once.
func (w *Writer) Close() error {
	err := w.file.Close()
	if !w.isRenamed {
		err = errors.Join(err, w.store.system.Remove(w.path+vfs.TemporarySuffix))
	}
	return err
}
