package httpapi

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

const (
	// hedgeDelay is how long a replica may be silent before the next one is tried too.
	hedgeDelay = 100 * time.Millisecond
	// hedgeTimeout bounds the wait for any replica of a file id.
	hedgeTimeout = 5 * time.Second
)

func isRetryable(err error) bool { return rpc.CodeOf(err).IsNodeSpecific() }

// hedgeReplicas starts attempt for the next replica whenever hedgeDelay passes or an attempt fails in a way
// that another replica might not. It returns the first other outcome.
func hedgeReplicas[T any](ctx context.Context, replicas []Location, attempt func(context.Context, Location) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, hedgeTimeout)
	defer cancel()
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, len(replicas))
	last := outcome{err: rpc.Errorf(rpc.Unavailable, "the assign returned no replica")}
	for startedCount, failedCount := 0, 0; failedCount < len(replicas); {
		var hedge <-chan time.Time
		if startedCount < len(replicas) {
			replica := replicas[startedCount]
			go func() {
				value, err := attempt(ctx, replica)
				outcomes <- outcome{value, err}
			}()
			startedCount, hedge = startedCount+1, time.After(hedgeDelay)
		}
		select {
		case last = <-outcomes:
			if !isRetryable(last.err) {
				return last.value, last.err
			}
			failedCount++
		case <-hedge:
		}
	}
	return last.value, last.err
}
