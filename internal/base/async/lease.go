package async

import (
	"context"
	"sync/atomic"
	"time"
)

// renewalDivisor starts a renewal after this fraction of the lifetime, so that regular callers never wait for one.
const renewalDivisor = 4

// ComputeMaxAge returns the age of a cached value, whose startTime precedes the call that fetched it.
// The monotonic clock stops while a machine is suspended, so the wall clock counts if it has advanced further.
func ComputeMaxAge(startTime, now time.Time) time.Duration {
	return max(now.Sub(startTime), now.Round(0).Sub(startTime))
}

// Lease caches a value for a fixed time from the start of the call that fetched it. It is
// safe for concurrent use, and has no goroutine while it has no callers.
type Lease[T any] struct {
	lifetime   time.Duration
	current    atomic.Pointer[leasedValue[T]]
	isRenewing atomic.Bool
	fetches    Coalescer[[]func(*leasedValue[T], error)]
}

type leasedValue[T any] struct {
	value     T
	startTime time.Time
}

// NewLease returns an expired Lease. fetch must return within a bounded time.
func NewLease[T any](lifetime time.Duration, fetch func() (T, error)) *Lease[T] {
	l := &Lease[T]{lifetime: lifetime}
	l.fetches.MaxInFlight = 1
	l.fetches.Process = func(callbacks *[]func(*leasedValue[T], error)) {
		fetched := &leasedValue[T]{startTime: time.Now()}
		var err error
		if fetched.value, err = fetch(); err == nil {
			l.current.Store(fetched)
		}
		for _, callback := range *callbacks {
			callback(fetched, err)
		}
	}
	return l
}

func (l *Lease[T]) startFetch(done func(*leasedValue[T], error)) {
	l.fetches.Join(func(callbacks *[]func(*leasedValue[T], error)) { *callbacks = append(*callbacks, done) })
}

// TryGet returns the value and the time since its fetch started, unless the lease has expired. It does not block.
func (l *Lease[T]) TryGet() (value T, age time.Duration, found bool) {
	current, now := l.current.Load(), time.Now()
	if current == nil {
		return value, 0, false
	}
	age = now.Sub(current.startTime)
	if ComputeMaxAge(current.startTime, now) >= l.lifetime {
		return value, 0, false
	}
	if age >= l.lifetime/renewalDivisor && !l.isRenewing.Load() && !l.isRenewing.Swap(true) {
		l.startFetch(func(*leasedValue[T], error) { l.isRenewing.Store(false) })
	}
	return current.value, age, true
}

// Get is TryGet, or Fetch if the lease has expired.
func (l *Lease[T]) Get(ctx context.Context) (value T, age time.Duration, err error) {
	if value, age, found := l.TryGet(); found {
		return value, age, nil
	}
	return l.Fetch(ctx)
}

// Fetch returns the result of a fetch that starts after the call.
func (l *Lease[T]) Fetch(ctx context.Context) (value T, age time.Duration, err error) {
	fetched, err := Await(ctx, l.startFetch)
	if err != nil {
		return value, 0, err
	}
	return fetched.value, time.Since(fetched.startTime), nil
}
