// Package async has the small concurrency primitives that the other packages share.
package async

import (
	"context"
	"time"
)

// Signal wakes one receiver. Notifications that arrive before it receives are coalesced.
type Signal chan struct{}

// NewSignal returns a signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify makes the next receive succeed. It does not block.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Sleep waits for duration. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// Await calls start, and returns the arguments of its single call of done. If ctx
// ends first, it returns ctx.Err(); the operation continues, and done does not block.
func Await[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, 1)
	start(func(value T, err error) { outcomes <- outcome{value, err} })
	select {
	case result := <-outcomes:
		return result.value, result.err
	case <-ctx.Done():
		var zero T
		return zero, ctx.Err()
	}
}
