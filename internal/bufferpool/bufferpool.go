// Package bufferpool recycles the buffers that hold file content, and counts
// them against a memory limit.
package bufferpool

import (
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/bytepool"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// MaxSize is the length of the largest buffer.
const MaxSize = bytepool.MaxLength

// Share is the percentage of the limit up to which a kind of work may reserve
// memory. Work with a low share cannot starve work with a higher one.
type Share int64

// The shares.
const (
	// ShareOptional is for buffering that only makes a transfer faster.
	ShareOptional Share = 40
	// ShareStream is for transfers that a slow client can prolong.
	ShareStream Share = 70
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

// Buffer is a reference-counted byte slice.
type Buffer struct {
	Bytes []byte

	pool           *Pool
	slice          *[]byte
	referenceCount atomic.Int32
}

// Get returns a buffer with one reference and length bytes, at most MaxSize, of
// arbitrary content. The buffer counts toward the limit but is never refused: the
// caller has been admitted by Reserve.
func (p *Pool) Get(length int) *Buffer {
	slice := bytepool.Get(length)
	buffer := &Buffer{Bytes: *slice, pool: p, slice: slice}
	buffer.referenceCount.Store(1)
	p.usedBytes.Add(int64(cap(buffer.Bytes)))
	return buffer
}

// Retain adds a reference.
func (b *Buffer) Retain() { b.referenceCount.Add(1) }

// Release removes a reference, and recycles the buffer if that was the last.
func (b *Buffer) Release() {
	if b.referenceCount.Add(-1) == 0 {
		b.pool.usedBytes.Add(-int64(cap(b.Bytes)))
		bytepool.Put(b.slice)
	}
}
