package bufferpool

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

// ErrExhausted is the cause of every refusal.
var ErrExhausted = errors.New("overloaded: the requests in progress use the memory limit")

// Share is the percentage of the limit up to which a kind of work may reserve
// memory. Work with a low share cannot starve work with a higher one.
type Share int64

// The shares.
const (
	// ShareOptional is for buffering that only makes a transfer faster.
	ShareOptional Share = 60
	// ShareFailing is for requests that wait for a dependency which has stopped answering.
	ShareFailing Share = 70
	// ShareStream is for transfers that a slow client can prolong.
	ShareStream Share = 85
	// ShareRequest is for requests that end within a few round trips.
	ShareRequest Share = 100
)

// maxShortDownloadSize is the content that a socket takes almost at once, however slow its client is.
const maxShortDownloadSize = 256 << 10

// GetDownloadShare returns the share of a download of size bytes.
func GetDownloadShare(size int64) Share {
	if size <= maxShortDownloadSize {
		return ShareRequest
	}
	return ShareStream
}

// Unlimited is a limit that no process reaches.
const Unlimited = 1 << 50

// Copies get 1/copyDivisor of the limit, and at least MaxCopySize.
const (
	copyDivisor = 8
	// MaxCopySize is the largest argument of ReserveCopy.
	MaxCopySize = 2 * SegmentSize
)

// Budget counts memory against a limit. It is safe for concurrent use.
type Budget struct {
	limitBytes   int64
	usedBytes    atomic.Int64
	copyBytes    *semaphore.Weighted
	errExhausted error
}

// NewBudget returns a budget that refuses reservations past limitBytes.
func NewBudget(limitBytes int64) *Budget {
	return &Budget{
		limitBytes:   limitBytes,
		copyBytes:    semaphore.NewWeighted(max(limitBytes/copyDivisor, MaxCopySize)),
		errExhausted: fmt.Errorf("%w of %d bytes", ErrExhausted, limitBytes),
	}
}

// GetLimitBytes returns the argument of NewBudget.
func (b *Budget) GetLimitBytes() int64 { return b.limitBytes }

// GetUsedBytes returns the bytes that are reserved.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// GetUsedFraction returns the reserved bytes as a fraction of the limit.
func (b *Budget) GetUsedFraction() float64 {
	return float64(b.usedBytes.Load()) / float64(b.limitBytes)
}

// HasRoom reports whether less than share is reserved.
func (b *Budget) HasRoom(share Share) bool { return b.usedBytes.Load()*100 < b.limitBytes*int64(share) }

// Reserve counts byteCount bytes until Unreserve. It fails with ErrExhausted once share is used up.
func (b *Budget) Reserve(byteCount int, share Share) error {
	if !b.HasRoom(share) {
		return b.errExhausted
	}
	b.usedBytes.Add(int64(byteCount))
	return nil
}

// WaitToReserve is Reserve for background work, which polls until share has room or ctx has ended.
func (b *Budget) WaitToReserve(ctx context.Context, byteCount int, share Share) error {
	const pollInterval = 100 * time.Millisecond
	for b.Reserve(byteCount, share) != nil {
		if !async.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// Unreserve ends a reservation.
func (b *Budget) Unreserve(byteCount int) { b.usedBytes.Add(-int64(byteCount)) }

// ReserveCopy counts the memory that is needed to pass on content which is already counted. A full budget
// must not refuse that, since it frees the content, so it waits only for other copies, until ctx ends.
func (b *Budget) ReserveCopy(ctx context.Context, byteCount int) (unreserve func(), err error) {
	if b.copyBytes.Acquire(ctx, int64(byteCount)) != nil {
		return nil, b.errExhausted
	}
	b.usedBytes.Add(int64(byteCount))
	return func() {
		b.Unreserve(byteCount)
		b.copyBytes.Release(int64(byteCount))
	}, nil
}

// Get returns a counted buffer of length bytes, at most MaxLength, of arbitrary content. It is never
// refused: the caller has been admitted by Reserve. The caller must release it. From a length of
// SegmentSize, the buffer is outside the Go heap, and is aligned for direct I/O.
func (b *Budget) Get(length int) *Buffer {
	allocate := Get
	if findClass(length) >= findClass(SegmentSize) {
		allocate = getMapped
	}
	// Allocating can block, and all callers that check for room meanwhile must see these bytes.
	b.usedBytes.Add(int64(getCapacity(findClass(length))))
	buffer := allocate(length)
	buffer.budget = b
	return buffer
}
