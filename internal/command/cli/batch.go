package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"runtime/debug"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
)

// batchGCPercent keeps the small heap of a long batch from being collected every few hundred files.
// It would multiply the memory that a single stream buffers.
const batchGCPercent, longBatchCount = 400, 100

// runBatch calls process for each item, on parallelCount goroutines. An error that concerns one item is
// reported and skipped, as cp and rm do. An error that every other item would get too stops the batch.
func runBatch[Item any](ctx context.Context, items iter.Seq[Item], parallelCount int, process func(context.Context, Item) error) error {
	var (
		mutex                         sync.Mutex
		firstFailure, severestFailure error
		failureCount                  int
	)
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCount)
	itemCount := 0
	for item := range items {
		if groupCtx.Err() != nil {
			break
		}
		itemCount++
		if itemCount == longBatchCount {
			debug.SetGCPercent(batchGCPercent)
		}
		group.Go(func() error {
			err := process(groupCtx, item)
			if err == nil || groupCtx.Err() != nil || isFatal(err) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			severestFailure = selectSeverestError(severestFailure, err)
			if failureCount++; failureCount == 1 {
				firstFailure = err
			} else {
				fmt.Fprintln(os.Stderr, quoteText(err.Error()))
			}
			return nil
		})
	}
	fatalErr := group.Wait()
	if fatalErr == nil {
		fatalErr = ctx.Err()
	}
	if fatalErr == nil && itemCount == 1 {
		return firstFailure
	}
	if firstFailure != nil {
		fmt.Fprintln(os.Stderr, quoteText(firstFailure.Error()))
	}
	if fatalErr == nil && failureCount > 0 {
		return fmt.Errorf("%d of %d failed, such as: %w", failureCount, itemCount, severestFailure)
	}
	if fatalErr != nil && itemCount > 1 {
		return fmt.Errorf("stopped before all files were processed: %w", fatalErr)
	}
	return fatalErr
}

var errOutput = errors.New("write to standard output")

func isFatal(err error) bool {
	return errors.Is(err, client.ErrUnauthorized) || errors.Is(err, client.ErrUnavailable) && !errors.Is(err, errFileUnavailable) ||
		errors.Is(err, client.ErrNoSpace) || errors.Is(err, errOutput)
}
