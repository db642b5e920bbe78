package async

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// synctest.Test also fails if a worker outlives the pool's context.
func TestWorkerPoolReusesABoundedNumberOfGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		pool := NewWorkerPool(ctx)
		var startedCount atomic.Int32
		startTasks := func(taskCount int) (release chan struct{}) {
			release = make(chan struct{})
			for range taskCount {
				pool.Go(func() {
					startedCount.Add(1)
					<-release
				})
			}
			synctest.Wait()
			require.EqualValues(t, taskCount, startedCount.Swap(0), "a task waits for no other")
			return release
		}
		close(startTasks(2 * maxIdleWorkerCount))
		synctest.Wait()
		require.Len(t, pool.idle, maxIdleWorkerCount)

		release := startTasks(10)
		require.Len(t, pool.idle, maxIdleWorkerCount-10)
		cancel()
		synctest.Wait()
		close(release)
		close(startTasks(1))
	})
}
