package pebblestore

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mosaic-lens/smalti/internal/index/names"
)

// view implements names.Reader for one goroutine.
type view struct{ iterator *pebble.Iterator }

// Read calls read with a view of the rows after the last committed transaction.
func Read[T any](store *Store, read func(names.Reader) (T, error)) (T, error) {
	return readView(store, false, read)
}

// ReadFlushed calls read with a view of the rows that would survive a power loss.
func ReadFlushed[T any](store *Store, read func(names.Getter) (T, error)) (T, error) {
	return readView(store, true, func(reader names.Reader) (T, error) { return read(reader) })
}

func readView[T any](store *Store, isFlushedOnly bool, read func(names.Reader) (T, error)) (result T, err error) {
	if err := store.addReader(); err != nil {
		return result, err
	}
	defer store.readers.Done()
	iterator, err := store.db.NewIter(&pebble.IterOptions{UseL6Filters: true, OnlyReadGuaranteedDurable: isFlushedOnly})
	if err != nil {
		return result, err
	}
	result, err = read(view{iterator})
	closeErr := iterator.Close()
	return result, cmp.Or(store.Err(), err, closeErr)
}

// Get avoids pebble.DB.Get, which ignores the Bloom filters of the last level.
func (v view) Get(key []byte) (value []byte, isFound bool, err error) {
	if !v.iterator.SeekPrefixGE(key) {
		return nil, false, v.iterator.Error()
	}
	value, err = v.iterator.ValueAndErr()
	return bytes.Clone(value), err == nil, err
}

func (v view) NewIterator(lowerBound, upperBound []byte) (names.Iterator, error) {
	return v.iterator.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound}})
}
