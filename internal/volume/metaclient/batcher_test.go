package metaclient

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// On a saturated server, a callback that takes the mutex of a replica waits for the scheduler.
func TestDelaysOfCallbacksDoNotAddUpInALargeBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callDuration, callbackDuration = 100 * time.Millisecond, 500 * time.Microsecond
		var b batcher[int, int]
		b.initialize(t.Context(), func(_ context.Context, items []int) ([]int, error) {
			time.Sleep(callDuration)
			return items, nil
		})
		var pending sync.WaitGroup
		startTime := time.Now()
		for item := range maxBatchesInFlight + maxBatchLength {
			pending.Add(1)
			b.start(item, func(result int, err error) {
				defer pending.Done()
				assert.NoError(t, err)
				assert.Equal(t, item, result)
				time.Sleep(callbackDuration)
			})
			if item < maxBatchesInFlight {
				synctest.Wait()
			}
		}
		pending.Wait()
		b.queue.Wait()
		assert.Less(t, time.Since(startTime), RequestTimeout)
	})
}
