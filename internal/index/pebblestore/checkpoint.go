package pebblestore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
)

// memtablesPerTable is the size of the tables that LoadPages writes, in units of Config.MemtableBytes.
const memtablesPerTable = 4

// ErrInvalidPage reports a page of a checkpoint that was damaged in transit.
var ErrInvalidPage = errors.New("checkpoint page is invalid")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checkpoint is the rows between two transactions. Until Close, compactions keep the values that it needs.
type Checkpoint struct {
	store    *Store
	snapshot *pebble.Snapshot
}

// NewCheckpoint returns the rows after the last committed transaction. It does no I/O.
func (s *Store) NewCheckpoint() (*Checkpoint, error) {
	if err := s.addReader(); err != nil {
		return nil, err
	}
	return &Checkpoint{s, s.db.NewSnapshot()}, nil
}

// Get implements names.Getter.
func (c *Checkpoint) Get(key []byte) (value []byte, isFound bool, err error) {
	iterator, err := c.snapshot.NewIter(nil)
	if err != nil {
		return nil, false, err
	}
	value, isFound, err = view{iterator}.Get(key)
	return value, isFound, cmp.Or(err, iterator.Close())
}

// ReadPage encodes the rows from startKey on, until the page has pageBytes. nextKey is nil after the last row.
func (c *Checkpoint) ReadPage(startKey []byte, pageBytes int) (page, nextKey []byte, err error) {
	iterator, err := c.snapshot.NewIter(nil)
	if err != nil {
		return nil, nil, err
	}
	page = make([]byte, 0, pageBytes+pageBytes/16)
	if len(startKey) == 0 {
		iterator.First() // With the race detector, Pebble panics on a seek to an empty key.
	} else {
		iterator.SeekGE(startKey)
	}
	for ; iterator.Valid() && len(page) < pageBytes; iterator.Next() {
		page = protowire.AppendBytes(protowire.AppendBytes(page, iterator.Key()), iterator.Value())
	}
	if iterator.Valid() {
		nextKey = bytes.Clone(iterator.Key())
	}
	return appendChecksum(page), nextKey, cmp.Or(iterator.Close(), c.store.Err())
}

// Close releases the checkpoint.
func (c *Checkpoint) Close() error {
	defer c.store.readers.Done()
	return c.snapshot.Close()
}

func appendChecksum(rows []byte) []byte {
	return binary.LittleEndian.AppendUint32(rows, crc32.Checksum(rows, castagnoli))
}

// decodePage calls visit with each row of page.
func decodePage(page []byte, visit func(key, value []byte) error) error {
	end := len(page) - crc32.Size
	if end < 0 || binary.LittleEndian.Uint32(page[end:]) != crc32.Checksum(page[:end], castagnoli) {
		return fmt.Errorf("%w: the checksum of its %d bytes does not match", ErrInvalidPage, len(page))
	}
	for offset := 0; offset < end; {
		key, keySize := protowire.ConsumeBytes(page[offset:end])
		value, valueSize := protowire.ConsumeBytes(page[offset+max(keySize, 0) : end])
		if keySize < 0 || valueSize < 0 {
			return fmt.Errorf("%w: the row at offset %d is truncated", ErrInvalidPage, offset)
		}
		if err := visit(key, value); err != nil {
			return err
		}
		offset += keySize + valueSize
	}
	return nil
}

// LoadPages durably adds the pages of a checkpoint to a new store, until pages is closed. It writes
// whole tables, which need no compaction. After an error, the caller must discard the store.
func (s *Store) LoadPages(pages <-chan []byte) error {
	path := filepath.Join(s.config.Directory, "checkpoint-table")
	for page := range pages {
		output, err := s.options.FS.Create(path, pebblevfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		table := sstable.NewWriter(objstorageprovider.NewFileWritable(output), s.options.MakeWriterOptions(len(s.options.Levels)-1, s.db.TableFormat()))
		for hasPage := true; hasPage; page, hasPage = <-pages {
			if err = decodePage(page, table.Set); err != nil || table.Raw().EstimatedSize() >= memtablesPerTable*s.options.MemTableSize {
				break
			}
		}
		if err := cmp.Or(err, table.Close()); err != nil {
			return err
		}
		if err := s.db.Ingest(s.failure, []string{path}); err != nil {
			return cmp.Or(s.Err(), err)
		}
	}
	return s.Err()
}
