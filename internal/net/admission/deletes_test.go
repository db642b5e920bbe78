package admission

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (o *outcomes) startDelete(ctx context.Context, limiter *DeleteLimiter, duration time.Duration) {
	o.start(func() bool {
		release, err := limiter.Admit(ctx)
		if err == nil {
			time.Sleep(duration)
			release()
		}
		return err == nil
	})
}

func TestPurgeSlowsDownWithTheDurationOfADelete(t *testing.T) {
	for _, duration := range []time.Duration{20 * time.Millisecond, 80 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const purgeDuration, deleteInterval = 3 * time.Second, 100 * time.Microsecond
			limiter := NewDeleteLimiter(VolumeServerDeleteLimit, nil)
			var deletes outcomes
			for range purgeDuration / deleteInterval {
				deletes.startDelete(t.Context(), limiter, duration)
				time.Sleep(deleteInterval)
			}
			deletes.Wait()
			require.InEpsilon(t, int(VolumeServerDeleteLimit*purgeDuration/duration), len(deletes.admitted), 0.15)
			require.LessOrEqual(t, slices.Max(deletes.refused), requestTimeout)
		})
	}
}

func TestWaitingDeletesDelayNoOtherRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, limiter := newTestController(), NewDeleteLimiter(VolumeServerDeleteLimit, nil)
		var deletes outcomes
		for _, conn := range c.beginRequests(t, minRequestLimit) {
			deletes.startDelete(conn.NewContext(t.Context()), limiter, 10*time.Millisecond)
		}
		synctest.Wait()
		startTime := time.Now()
		c.beginRequests(t, minRequestLimit-VolumeServerDeleteLimit)
		require.Zero(t, time.Since(startTime))
		deletes.Wait()
		require.Empty(t, deletes.refused)
	})
}

func TestDeletesThatHangBlockNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewDeleteLimiter(VolumeServerDeleteLimit, nil)
		var deletes outcomes
		for range 1000 {
			deletes.startDelete(t.Context(), limiter, time.Minute)
			time.Sleep(5 * time.Millisecond)
		}
		deletes.Wait()
		require.Empty(t, deletes.refused)
		require.Zero(t, limiter.requests.runningCount.Load())
	})
}
