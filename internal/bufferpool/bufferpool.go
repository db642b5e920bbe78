// Package bufferpool recycles the buffers that hold file content, and counts
// them against a memory limit.
package bufferpool

import (
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

// Share is the percentage of the limit up to which a kind of work may reserve
// memory. Work with a low share cannot starve work with a higher one.
type Share int64

// The shares.
const (
	// ShareOptional is for buffering that only makes a transfer faster.
	ShareOptional Share = 60
	// ShareStream is for transfers that a slow client can prolong.
	ShareStream Share = 85
	// ShareRequest is for requests that end within a few round trips.
	ShareRequest Share = 100
)

// Pool is safe for concurrent use.
type Pool struct {
	limitBytes int64
	usedBytes  atomic.Int64
	overloaded error
}

// New returns a pool that refuses reservations past limitBytes.
func New(limitBytes int64) *Pool {
	return &Pool{
		limitBytes: limitBytes,
		overloaded: rpc.Errorf(rpc.Unavailable, "overloaded: the requests in progress use the memory limit of %d bytes", limitBytes),
	}
}

// GetUsedBytes returns the bytes that are reserved.
func (p *Pool) GetUsedBytes() int64 { return p.usedBytes.Load() }

// GetUsedFraction returns the reserved bytes as a fraction of the limit.
func (p *Pool) GetUsedFraction() float64 { return float64(p.usedBytes.Load()) / float64(p.limitBytes) }

// HasRoom reports whether less than share is reserved.
func (p *Pool) HasRoom(share Share) bool { return p.usedBytes.Load()*100 < p.limitBytes*int64(share) }

// Reserve counts byteCount bytes until Unreserve. It fails with Unavailable once share is used up.
func (p *Pool) Reserve(byteCount int, share Share) error {
	if !p.HasRoom(share) {
		return p.overloaded
	}
	p.usedBytes.Add(int64(byteCount))
	return nil
}

// Unreserve ends a reservation.
func (p *Pool) Unreserve(byteCount int) { p.usedBytes.Add(-int64(byteCount)) }

// Buffer is a byte slice that counts toward the limit.
type Buffer struct {
	Bytes []byte

	pool  *Pool
	slice *[]byte
}

// Get returns a buffer of length bytes, at most SegmentSize, of arbitrary content.
// It is never refused: the caller has been admitted by Reserve.
func (p *Pool) Get(length int) *Buffer {
	slice := p.allocate(length)
	return &Buffer{Bytes: *slice, pool: p, slice: slice}
}

// Release recycles the buffer.
func (b *Buffer) Release() { b.pool.free(b.slice) }
