// Package memstore keeps the rows of a name index in memory, for tests and simulations.
package memstore

import (
	"github.com/tidwall/btree"

	"github.com/mosaic-lens/smalti/internal/index/names"
)

// Store implements names.Store and names.Reader. It is not safe for concurrent use.
type Store struct {
	rows *btree.Map[string, []byte]
}

// New returns an empty store.
func New() *Store {
	return &Store{rows: &btree.Map[string, []byte]{}}
}

// Clone returns an independent copy, in constant time.
func (s *Store) Clone() *Store {
	return &Store{rows: s.rows.Copy()}
}

// Get implements names.Getter.
func (s *Store) Get(key []byte) (value []byte, isFound bool, err error) {
	value, isFound = s.rows.Get(string(key))
	return value, isFound, nil
}

// Set implements names.Store.
func (s *Store) Set(key, value []byte) {
	s.rows.Set(string(key), value)
}

// Delete implements names.Store.
func (s *Store) Delete(key []byte) {
	s.rows.Delete(string(key))
}

// NewIterator implements names.Reader. The store must not change while the iterator is open.
func (s *Store) NewIterator(lowerBound, upperBound []byte) (names.Iterator, error) {
	return &iterator{position: s.rows.Iter(), lowerBound: string(lowerBound), upperBound: string(upperBound)}, nil
}

// iterator overwrites its key and value when it moves, so that a caller that retains them fails its tests.
type iterator struct {
	position               btree.MapIter[string, []byte]
	lowerBound, upperBound string
	key, value             []byte
}

func (i *iterator) SeekGE(key []byte) bool {
	return i.loadRow(i.position.Seek(max(string(key), i.lowerBound)))
}

func (i *iterator) Next() bool                   { return i.loadRow(i.position.Next()) }
func (i *iterator) Key() []byte                  { return i.key }
func (i *iterator) ValueAndErr() ([]byte, error) { return i.value, nil }

func (i *iterator) Close() error {
	i.loadRow(false)
	return nil
}

func (i *iterator) loadRow(isValid bool) bool {
	clear(i.key)
	clear(i.value)
	if !isValid || i.position.Key() >= i.upperBound {
		return false
	}
	i.key, i.value = append(i.key[:0], i.position.Key()...), append(i.value[:0], i.position.Value()...)
	return true
}
