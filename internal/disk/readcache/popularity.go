package readcache

import (
	"hash/maphash"
	"sync/atomic"
	"time"
)

const (
	// A block is popular once popularReadCount times its length is read within one popularityWindow.
	// Counting bytes, not requests, excludes a video that one client reads in small ranges.
	popularReadCount = 3
	popularityWindow = 4 * time.Second
	counterCount     = 1 << 14
)

var hashSeed = maphash.MakeSeed()

// popularity counts the bytes that were recently read from each block. It is approximate:
// a block takes over the counter of another with the same hash, and racing updates are lost.
type popularity struct {
	// A counter has a fingerprint of the key and the window in its upper half, and the bytes in its lower.
	counters [counterCount]atomic.Uint64
}

// recordRead reports whether the read makes the block popular, and then restarts its count.
func (p *popularity) recordRead(key Key, readLength, blockLength int) bool {
	hash := maphash.Comparable(hashSeed, key)
	fingerprint := uint32(hash>>32) + uint32(time.Now().UnixNano()/int64(popularityWindow))
	counter := &p.counters[hash%counterCount]
	readBytes := uint64(readLength)
	if previous := counter.Load(); uint32(previous>>32) == fingerprint {
		readBytes += uint64(uint32(previous))
	}
	if readBytes >= uint64(popularReadCount*blockLength) {
		counter.Store(0)
		return true
	}
	counter.Store(uint64(fingerprint)<<32 | readBytes)
	return false
}
