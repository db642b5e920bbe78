package names

// Getter reads single rows.
type Getter interface {
	// Get returns the value of key, which may be empty. The value must stay valid and unchanged for
	// as long as the caller references it. Get must not retain key.
	Get(key []byte) (value []byte, isFound bool, err error)
}

// Store is all that Apply needs. Get must return the effect of each earlier Set and Delete. Both take
// ownership of their arguments, and only buffer the write: the caller of Apply commits the writes of
// one or more whole commands atomically.
type Store interface {
	Getter
	Set(key, value []byte)
	Delete(key []byte)
}

// Reader is a snapshot of the rows between two commands.
type Reader interface {
	Getter
	// NewIterator returns an unpositioned iterator over the keys in [lowerBound, upperBound).
	NewIterator(lowerBound, upperBound []byte) (Iterator, error)
}

// Iterator visits rows in ascending byte order of their keys. *pebble.Iterator implements it.
type Iterator interface {
	// SeekGE and Next report whether the iterator is at a row. They return false after an error.
	SeekGE(key []byte) bool
	Next() bool
	// The results of Key and ValueAndErr are valid until the iterator moves.
	Key() []byte
	ValueAndErr() ([]byte, error)
	// Close returns the error of the last move, if that failed.
	Close() error
}
