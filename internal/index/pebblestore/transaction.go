package pebblestore

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/names"
)

const (
	// A prefetch uses at most maxPrefetchers goroutines, each for at least minPrefetchKeys keys.
	maxPrefetchers  = 16
	minPrefetchKeys = 64

	// Transactions wait while flushes or compactions are behind by more than these counts.
	maxMemtables           = 4
	maxLevel0Sublevels     = 40
	compactionPollInterval = 5 * time.Millisecond
)

type row struct {
	value              []byte
	isFound, isWritten bool
}

// transaction implements names.Store. rows has the prefetched and the written rows.
type transaction struct {
	base        names.Getter
	rows        map[string]row
	writtenKeys [][]byte
}

// Update reads prefetchKeys in parallel, calls update, and commits its writes atomically unless it
// fails. update may also read other keys. Update reorders prefetchKeys.
func (s *Store) Update(ctx context.Context, prefetchKeys [][]byte, update func(names.Store) error) error {
	if err := s.waitForCompactions(ctx); err != nil {
		return err
	}
	t, err := Read(s, func(reader names.Reader) (*transaction, error) {
		t := &transaction{base: reader}
		if err := t.prefetchRows(s, prefetchKeys); err != nil {
			return nil, err
		}
		return t, update(t)
	})
	if err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	slices.SortFunc(t.writtenKeys, bytes.Compare) // The memtable inserts ascending keys faster.
	for _, key := range t.writtenKeys {
		if written := t.rows[string(key)]; written.isFound {
			err = batch.Set(key, written.value, nil)
		} else {
			err = batch.Delete(key, nil)
		}
		if err != nil {
			return err
		}
	}
	s.uncheckedBytes += uint64(batch.Len())
	return batch.Commit(pebble.NoSync)
}

// waitForCompactions bounds the memory of memtables and the read amplification.
func (s *Store) waitForCompactions(ctx context.Context) error {
	for s.uncheckedBytes >= s.options.MemTableSize/4 && s.Err() == nil {
		metrics := s.db.Metrics()
		if metrics.MemTable.Size <= maxMemtables*s.options.MemTableSize && metrics.Levels[0].Sublevels <= maxLevel0Sublevels {
			s.uncheckedBytes = 0
		} else if !async.Sleep(ctx, compactionPollInterval) {
			return ctx.Err()
		}
	}
	return s.Err()
}

func (t *transaction) prefetchRows(store *Store, keys [][]byte) error {
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	rows := make([]row, len(keys))
	chunkCount := min(max(len(keys)/minPrefetchKeys, 1), maxPrefetchers)
	readChunk := func(getter names.Getter, chunk int) (err error) {
		for index := chunk * len(keys) / chunkCount; index < (chunk+1)*len(keys)/chunkCount && err == nil; index++ {
			rows[index].value, rows[index].isFound, err = getter.Get(keys[index])
		}
		return err
	}
	var group errgroup.Group
	for chunk := 1; chunk < chunkCount; chunk++ {
		group.Go(func() error {
			_, err := Read(store, func(reader names.Reader) (any, error) { return nil, readChunk(reader, chunk) })
			return err
		})
	}
	if err := cmp.Or(readChunk(t.base, 0), group.Wait()); err != nil {
		return err
	}
	t.rows = make(map[string]row, len(keys))
	for index, key := range keys {
		t.rows[string(key)] = rows[index]
	}
	return nil
}

func (t *transaction) Get(key []byte) (value []byte, isFound bool, err error) {
	if cached, isCached := t.rows[string(key)]; isCached {
		return cached.value, cached.isFound, nil
	}
	return t.base.Get(key)
}

func (t *transaction) Set(key, value []byte) {
	t.writeRow(key, row{value: value, isFound: true, isWritten: true})
}
func (t *transaction) Delete(key []byte) { t.writeRow(key, row{isWritten: true}) }

func (t *transaction) writeRow(key []byte, written row) {
	if !t.rows[string(key)].isWritten {
		t.writtenKeys = append(t.writtenKeys, key)
	}
	t.rows[string(key)] = written
}
