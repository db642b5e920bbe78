package readcache

import (
	"os"
	"sync/atomic"
	"time"
)

// slab is memory outside the Go heap. Each byte is written once and never reused, because
// a socket keeps referring to its pages after sendfile returns, and even after the slab is freed.
type slab struct {
	memory []byte
	file   *os.File // Has the same bytes as memory. It is nil where the system has no such files.
	// referenceCount counts the blocks in use, plus one until the eviction.
	referenceCount atomic.Int32
	slabCount      *atomic.Int32
	createdAt      time.Time

	// Guarded by the cache's mutex.
	usedBytes int
	keys      []Key
	expiry    *time.Timer
	isEvicted bool
}

// newSlab returns a slab with one reference, which is counted in slabCount until it is freed.
func newSlab(slabCount *atomic.Int32) (*slab, error) {
	memory, file, err := allocateMemory(slabSize)
	if err != nil {
		return nil, err
	}
	s := &slab{memory: memory, file: file, slabCount: slabCount, createdAt: time.Now()}
	s.retain()
	slabCount.Add(1)
	return s, nil
}

func (s *slab) retain() { s.referenceCount.Add(1) }

func (s *slab) release() {
	if s.referenceCount.Add(-1) == 0 {
		freeMemory(s.memory, s.file)
		s.slabCount.Add(-1)
	}
}
