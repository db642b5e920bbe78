package main

import (
	"fmt"
	"iter"
	"sync"

	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// store is the replicated state: for each key, the value with the highest version. A put is
// therefore valid in either class, and an ordered one also returns the version that it found.
type store struct {
	mutex sync.Mutex
	*table
}

type table struct {
	values    [keyCount + 1][valueSize]byte
	isChanged [keyCount + 1]bool
}

func newTable() *table { return &table{} }

func (t *table) apply(command []byte) (previous uint64) {
	key, value := byteOrder.Uint64(command), command[8:]
	previous = byteOrder.Uint64(t.values[key][:])
	if byteOrder.Uint64(value) > previous {
		t.values[key], t.isChanged[key] = [valueSize]byte(value), true
	}
	return previous
}

func (s *store) getVersion(key uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return byteOrder.Uint64(s.values[key][:])
}

func (s *store) AppendConflictKeys(keys []uint64, command []byte) []uint64 {
	return append(keys, byteOrder.Uint64(command))
}

func (s *store) ApplyCommutative(_ uint64, command []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.apply(command)
}

func (s *store) ApplyOrdered(_ uint64, _ replog.ProcessID, command []byte) any {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.apply(command)
}

func (s *store) Err() error { return nil }

func (s *store) Advance(uint64) uint64 { return 0 }

// CaptureChanges copies the table, of 13 MB, because ordered puts must be captured at one index.
func (s *store) CaptureChanges() replog.Changes {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changes := *s.table
	clear(s.isChanged[:])
	return &changes
}

func (t *table) WriteTo(writer replog.RecordWriter) error {
	for key, isChanged := range t.isChanged[:] {
		if !isChanged {
			continue
		}
		if err := writer.Put(uint64(key), t.values[key][:]); err != nil {
			return err
		}
	}
	return nil
}

type restorer struct {
	store *store
	*table
}

func (s *store) NewRestorer() replog.Restorer { return restorer{s, newTable()} }

func (r restorer) Put(key uint64, value []byte) error {
	if key > keyCount || len(value) != valueSize {
		return fmt.Errorf("record %d has %d bytes, expected a key up to %d and %d bytes", key, len(value), keyCount, valueSize)
	}
	r.values[key] = [valueSize]byte(value)
	return nil
}

func (r restorer) Install(_ uint64, commutative iter.Seq2[uint64, []byte]) {
	for _, command := range commutative {
		r.apply(command)
	}
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	r.store.table = r.table
}
